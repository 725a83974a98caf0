# A recovery of only some shards leaves files without names

**Found by** a tester's reading, and then shown in the simulation.

**How it shows.** A file is renamed, and the shard of its new name then goes back to before that, while the file's own shard does not. After `quarry recover` both names give 404,
and `quarry fsck` still counts the file. Nothing can delete it. Both names can be written again, and no answer is wrong.

**Cause.** The file's entry lists the new name, and only the other shard had the pointer. Nothing compares the two after a transaction has ended.

**Two fixes were built at first, and neither was kept.** Both walk over all files with a new query for their links, pass over links whose transaction is still open, and delete nothing.
Each ran once in the simulation, a minute after the recovery, in four cases:

| the new name | 1. bind the name again, if it is free | 2. rename the file to `BUCKET/lost+found/ID` |
|---|---|---|
| was left alone | the file is back | the file can be read under the spare name |
| was written again since the recovery | the file stays nameless | the file can be read under the spare name |
| had a file before the rename, which the recovery brings back | the file stays nameless | the file can be read under the spare name |
| was written and deleted since the recovery | **the deleted name serves the old file's bytes** | the file can be read under the spare name, and the name stays deleted |

The first is worse than the bug, since it gives a wrong answer. A free name does not show whether it was used since, so the walk would have to end before the recovered shard takes requests.

The second passed all four, but is only a prototype. The test called it by hand: nothing starts it after a recovery, or resumes it after a crash. It was not run beside other renames, under faults, on uploads, or on
buckets that the recovery has undone. It changes the protocol and puts names that no client wrote into a bucket, and a link that it misjudged would take a live file's name away.
That risk was judged greater than the space that the bug costs. It is the design to go on from.

The runbook restores all meta nodes from one moment, and the help of `quarry recover` says why, which is no fix.
To refuse such a recovery would be worse than the bug: the shard would stay stopped, or the other shards would have to give up their writes too.

**Fix.** The second walk is the last step of `quarry recover`, and links instead of renaming (`gateway/files/lostfound.go`).

- It lists the links whose names lie in other shards, looks each name up, and links by pointer those that are not bound. That is exact beside other renames: a name is locked from before its
  link is made until it is bound, and the link by pointer fails if the old one has ended meanwhile.
- A plain link was not enough. The entry still lists the lost one, so deleting the new name would leave the file nameless again, and the next walk would bring it back. So the new link
  records which one it stands for, and both end together. That mark also makes the walk repeatable.
- Each lost name gets a stand-in, even if the file has another name, or its 256 already. A user may delete the other name in the belief that the lost one keeps the file.
- A name whose bucket is gone too is only reported. In another bucket, other keys could read the file.

**Cost.** For 50,000 renamed files, with a whole `quarry up` on three cores, the walk took 3.0 to 5.6 s with 128 single lookups at a time. In calls of 64 names for one shard it takes 0.43 to 0.59 s.

**Tests.** `TestARecoveryOfOneShardLeavesNoFileWithoutAName` has the four cases above. See also `TestAFileThatGoesBackToAFormerNameIsFound`, `TestAFileWithTheMostAndLongestNamesGetsAStandInForEach`,
`TestTheSearchForLostNamesIsNotMisledByRenames`, and on real processes `TestRecoverLinksTheFilesThatHaveLostTheirNames`.
