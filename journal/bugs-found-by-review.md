# Bugs found by review

Someone who had written none of it read everything from `entry` to `httpapi` against the rules. The tests on real
clusters had shown none of these. Unless a row says otherwise, its test was seen to fail without the fix. Most run on
`test/rig`, a simulated cluster that plays one scripted story.

| what went wrong | fix | test |
|---|---|---|
| **A file could be lost.** Late copies of a rename's lock and unlock bound the destination to the renamed file again, though the name had been deleted and written anew meanwhile. The new file lost its only name, and kept its space | An unlock replaces only the generation that the first lock saw | `TestLateCopiesOfARenamesCommandsChangeNothing` |
| A log whose header is rewritten all the time kept 4,098 of its 6,000 pieces, and their staging slabs, for as long as that went on. Each pass was refused on the first window and stepped over it; the next window's success undid the narrowing | A plan goes around up to eight extents that were overwritten in the last second, and asks for another pass | `TestAHeaderThatNeverRestsStarvesNoOtherPiece` |
| While one shard was down, a shard with an open staging slab repaired nothing: its survey asks every shard about such slabs, and gave up | The survey counts them as endangered, and goes on | `TestAShardThatIsDownHoldsUpNoOtherShardsRepairs` |
| A follower that found no memory for two seconds was cut off. One large append makes all followers ask at once, and there is room for 204 | It waits, up to ten minutes | `TestAFollowerOutwaitsAShortageOfMemory` |
| With racks of 200, 100 and 100 stores the busiest got ten times its share. The large rack's surplus stood at the end of each ring, and all of it took the ring's first stores as partners | Each rack is spread evenly over the ring | `TestFourHundredStoresShareTheLoadInFewCopySets` |
| A write too large for stores that were nearly full opened slab after slab for 20 s, and ended as 503, not 507. Found by the test, not by reading | Sixteen refusals for lack of room end it | `TestDeletesMakeRoomInAFullCluster` |
| A repacker asked for 128 layouts of up to 4,096 extents in one answer: by estimate 26 MB, with 1.5 s to arrive, for each shard at once | Sixteen at a time, and it repacks before it holds much more than 32,768 extents | `TestABacklogOfLongLayoutsIsReadInBoundedAnswers` |
| A file that expired in the middle of its rename left its new name's record for ever | Forgetting the transaction unbinds it | `TestAFileThatExpiresDuringItsRenameLeavesNoName` |
| Truncating to zero walked all extents in one commit | It leaves them to sweeps, as a delete does | `TestEmptyingALongFileLeavesItsExtentsToSweeps` |
| A renewal took time quadratic in the holder's open slabs, of which a long upload has thousands | Binary search | none |
| `?repack` inherited the background's narrowing, down to four extents a swap, and could not undo it | It ignores earlier refusals | none |

## Seen, and left

All by reading; none was measured. All but the fourth were taken up later: [long files](long-files.md), [slow clients](slow-clients.md),
[giving way](giving-way.md#a-million-files-expire), and [a full cluster](a-full-cluster.md).

- A truncation to more than zero, an overwrite and a move of the horizon walk every extent that they touch in one
  commit. A million extents, which takes a paused repacker or terabytes, stall the shard meanwhile.
- A gateway's memory is reserved for as long as the client takes. 204 stalled readers of large files, 256 stalled
  bodies of unknown length, or 16 long uploads make further requests of that kind get 429.
- A file whose fixed expiry is always less than 30 s away, because its owner keeps moving it, is never repacked.
- A staging or upload slab cannot close while any shard is down, and so cannot be repaired until that is back.
- A full cluster cannot repack, so a slab's space returns only once all its files are gone.

## A second reading: pages, receipts, rules, parts, compression, stripes and keys

Again by someone who had written none of it, from `entry` to `files`, looking hardest where the features meet. It found no
lost byte, no wrong answer and no right that a key should not have. Both tests below were seen to fail without their fix.

| what went wrong | fix | test |
|---|---|---|
| **Space was kept for ever.** A repacker's open slab lost all its chunks, and then got a small one. Only a loss that left something alive began a slab's watch, so one live byte kept all the dead ones. The first version had this too | Gaining bytes is judged as losing them is | `TestASlabThatDiedAndGotALittleMoreIsEmptied` |
| Setting the rules of a bucket that was deleted meanwhile sent the root group 9,489 proposals in 20 s, and ended as 503 | It ends at once, as no such bucket | `TestRulesForABucketThatIsDeletedMeanwhileGoWithIt` |

The main suspect was wrong: completing an upload whose parts had been replaced, joined by a repack and compressed.
`TestAnUploadBecomesItsChosenParts` was written to break that, and 3,000 histories did not. Nor is a pooled buffer used after
its return: a call encodes its request before it can give up, and a late answer is decoded into nobody's window.

Seen, and left:

- Completing an upload is one commit. With 10,000 parts it took 0.24 s, and with 80,000 extents 0.55 s, on the store in memory
  and a busy machine. Its shard waits meanwhile.
- Each extent of a compressed chunk carries the chunk's table of blocks, up to about 500 bytes. So by estimate sixteen full windows
  are 35 MB, not the few that the repacker expects. That takes sixteen files of 32 GiB, due in one shard at once.
- A file that is left with one name belongs to that name's bucket, as [api.md](../docs/api/access.md#keys) says. So whoever once had
  the right to link a log into another bucket has left that bucket's keys all that the log holds when its owner deletes it.

### What more seeds found

3,000 new seeds of `TestSeeds` passed on 6f54e0b. `TestReshaping` from seed 800001 on did not:

- **A shard forgot acknowledged writes** (seed 800177 on 149068b). It moved from nodes 1, 2, 3 to 2, 3, 12 while 2 was paused.
  Node 1 dropped its replica and died 0.25 s later, before its once-a-second note of the roster was written; node 3 lost its disk.
  Back up, 1 believed itself a member with an empty disk. So all three of the old members agreed on 2, whose log ended at index 64.
  A replica is now dropped only once the roster that the node would start with says that it has left. With that the seed meets
  the same fault and passes, but its history shifts, so that is weak evidence; no scripted test held it then.
- Seven of 1,000 on cc4f951 never ended a change of members. All seven pass there with the two fixes of 4889f7a alone.

Two more of 1,200 seeds failed on 3b82a22 with a first form of that fix, and were left open. [bugs-found-by-simulation.md](bugs-found-by-simulation.md) takes up all three:

- 800634: an append succeeded on a file that should have expired 5 s before. One meta node of three had been cut off since before
  the leader's restart, so the leader had never heard its clock, and another's was three minutes slow. The shard's time stood still.
  That is the lateness which [guarantees.md](../docs/guarantees.md) allows, but the checker excuses only a short lag.
- 800623: 120,135 steps within 30 s count as a storm, while all meta nodes of groups of five were being replaced one after another.
  The log shows moves making progress. The first form of the fix asked for the roster a few times more at each drop, and the second does
  not; whether that was the cause is not known.

On b3d11fa, 500 further seeds of each test pass.

## A third reading: members, repair, the Raft log and the S3 door

By a third reader, from `raftgroup` to `repair`, and then `s3api` and `patient`. No way around a signature or a right was found.
Each test was seen to fail without its fix. The first two faults were found by the [wide workload](fault-runs.md), not by reading.

| what went wrong | fix | test |
|---|---|---|
| **An object could be lost.** An S3 delete of nothing answered 204 and left no receipt, so a late attempt at it deleted the next object of that name | Its refusal uses up the key | `TestALateAttemptAtDeletingNothingDeletesNothing` |
| An S3 append at offset 0 got `NoSuchKey` if the object that refused it was gone a moment later | Missing counts only where it would refuse the append | `TestAnAppendAtZeroNeverMissesItsObject` |
| **A listing named the wrong object.** Without `encoding-type`, a control character in a key came out as U+FFFD, in the next marker too | Such a page gets 400 | `TestKeyThatXMLCannotCarryIsNeverListedAsAnother` |
| A drain from six stores to five was accepted with room for the one store's bytes, though it turns stripes into copies of twice the size | The check counts what the stripes save | `TestADrainThatEndsTheStripesNeedsRoomForTheirCopies` |
| Slabs that could not be mended stopped their shard's drains and rebalancing. Moves are made between surveys, and the failed attempts used up the pause | The pause begins after them | `TestSlabsThatCannotBeMendedHoldUpNoOthersMoves` |
| Anyone, with no key, could hold a connection for ever by stalling the body of a refused request. Under TLS no body had a deadline at all | Every body has one from the start | `TestAStalledBodyEndsItsConnection` |
| A copy into a connection, as of the console's files, went around its `Write` and failed at the socket's next check | The connection has no `ReadFrom` | `TestACopyOutlastsTheChecks` |
| Only the bytes of XML bodies counted against their 128 MiB. 41 bodies, 18 MB together, decoded to 222 MiB | Each tag and attribute counts too, until the request ends | `TestDecodedDocumentsStayWithinTheirMemory` |

A wrong guess: this reader saw that the kept roster lags a replica's drop, and judged it too unlikely to pursue. Seed 800177, above,
lost writes by it a few minutes later.

Seen, and left; only the last was observed:

- A meta node that dies after it has been replaced in a group, and before it has noted that, still takes itself for a member. If it
  comes back empty, a second old member is empty too, and the third never heard of the move, those three can revive the old group.
  That takes two lost disks of one group.
- If a rack is down for a minute during a drain, the stripes on the draining store are rewritten in what the other racks allow, which
  with three racks is copies. Room is checked only when the drain begins.
- 32 senders with a right to write, each stalled in an XML body of 4 MiB, make other requests with such bodies get `SlowDown`.
- With too little room for its output, the repacker opened about 300 slabs in four minutes, and each was reclaimed.

## The changes from fab3093 to 16d1693

Each suspicion was tried before it was believed.

| what went wrong | fix | test |
|---|---|---|
| **A full cluster could stay full for ever.** Once more survivors were due than the reserves held, they went out in one batch of up to 8 MiB, which never fitted. Deleting a third of 269 files made room for 1 | Such repacks write 128 KiB at a time, so those that fit are swapped | `TestABacklogLargerThanTheReservesMakesRoom` |
| Followers that rest between runs could apply only about 20 MB a second ([more](cheaper-commits.md)) | No rest after a long run | `TestFollowersKeepUpWithABusyLeader` |
| With under 4 GiB free, a first `quarry up` said nothing while it waited for health, for up to three minutes | It fails within a second, and says why | `TestAFullDiskEndsTheWaitForHealth` |

The first takes disks of under about 100 MB. I had guessed at another cause, a store with no reserve left, and that is real too. Seen, and left:

- If one of exactly six stores has no byte left, as when something else fills its disk, no stripe can be emptied, and the hot files wait behind those. With that store
  stopped instead, all dead bytes were freed.
- A restart forgets the room that is booked for staged bytes. With repacking paused, 90 files filled a cluster, and after a restart 45 more. It was still full
  fifteen minutes after repacking resumed, and after a third of the files were deleted. A store cannot tell which of its copies are staged.
- Four of five meta nodes that come back from a power cut with clocks 150 ms apart refuse writes until those are set; 30 ms apart they do not. With all nodes back,
  even 5 s did no harm, nor did the loss of one afterwards.

Wrong guesses: that results depend on where a flush falls (the catalog's tests, mirrored on a second shard that flushed and restarted at random, gave the same answers
and keys), that compressible uploads leave a cluster full (it compressed them all), and that the door refuses something ordinary (of some 55 requests by curl, it refused
only `If-Unmodified-Since`, as documented).

## Repair and reclaim, every line

No way to lose a byte was found: each deletion rests on a record's verdict, and each replacement on a verified copy. What was found
delays repair, for ever in two cases. Each test failed before its fix.

| what went wrong | fix | test |
|---|---|---|
| **In a busy shard the scrub never came round.** It began again only when no younger slab was left, and slabs are made faster than it reads. Rot in old data waited for a reader | A round ends at the slab that was youngest as it began. The shard keeps that, as a month outlasts any leader | `TestTheScrubComesRoundThoughSlabsAreMadeFasterThanItReads` |
| **A stripe with four sound fragments of six at each place was never mended.** A short copy cannot be sealed, and so was no source | It is one, as far as it goes | `TestAShortCopyServesAsASourceAsFarAsItGoes` |
| A suspect that could not be cleared, as with one of three stores down, was read whole every 3 s: 816 MiB a minute on each store, for a file of 40 | A second's rest for each 4 MiB read in vain | `TestASuspectThatCannotBeClearedIsNotReadWithoutPause` |
| Up to 1,024 suspects were verified one by one before a lost store was even noticed | They get turns of 10 s | `TestManySuspectsDoNotHoldUpTheRepairOfALostStore` |
| With a shard down, another's survey waited 10 s for it once for each store with an open slab in doubt | Once | `TestASurveyWaitsOnlyOnceForAShardThatIsDown` |
| **The status could say healthy though a lost slab had been reported.** It checked only the lowest 4,096 reported ids, and those at every call | It checks all, and the harmless ones once a minute | `TestHarmlessReportsNeitherHideALostSlabNorAreCheckedAtEachCall` |

My first fix for the fourth, turns of 30 s, still failed its test: the stores were looked at before a turn, and judged after it. Both were changed.
That change let the suspects' turn use up the pause in which moves are made, and `TestSlabsThatCannotBeMendedHoldUpNoOthersMoves` failed; now it does not count.
The same version failed seed 11 of `TestReshaping`, with 120,138 steps for 915 requests while meta nodes were being replaced. No suspect was examined and no
room booked again in that run, so it is one more of the [storms](replaced-tests.md) that busy clients cause. Nothing here mends it.

**A test that could not fail.** `TestASlabThatIsDeletedDuringASurveyIsNotCalledLost` held a survey at its query for all slabs. Since the tallies, that comes after
all examining, and the test passed with the code that it guards switched off. It now holds the survey of a store that is down, and fails without that code.
`TestAShardThatIsDownHoldsUpNoOtherShardsRepairs` caught a planted bug in one history and missed it in another; the survey's new test above catches it too.

Seen, and left:

- A read of that stripe fails until it is mended, if one chunk is damaged in three fragments, though at different frames.
- A shard hands out only its first 1,024 notices. If all are for a shard that is down, those for the others wait too. Not tried.
- The new store among 40 does stop at 87 % because rounds end once they gain under 5 %. With 2 % it gets 90 in 16 rounds, with 1 % 92 in 17, and eleven
  other shapes do not change. But the same figure makes useless rounds rare, and a young cluster has too many already.

## The first fixes, read afresh and against each other

An independent review read what 0742b95..389eabe had changed, for lost data and wrong answers only. Each test failed before its fix.

| what went wrong | test |
|---|---|
| [**A suspended gateway carried out old writes** once it had refused 125](bugs/refusals-make-late-requests-look-new.md) | `TestAllRequestsOfASuspendedGatewayAreLate` |
| After two refusals in one entry of the log, the latest put of a sender that does not wait could be dropped (the same file) | `TestOthersRefusalsDropNoLatestRequest` |
| [An abandoned copy onto itself in parts undid a later change of class](bugs/late-copy-in-parts-undoes-a-class.md) | `TestAnAbandonedCopyOntoItselfInPartsUndoesNoLaterClass` |

Nothing else was found, by reading alone, in: terms and their renewal; tombstones and receipts against renames, links, expiry, parts and batches; the root group's receipts;
relabelling against late commands and lifecycle rules; skipped ids, floors and suspended leases over two rollbacks; the sweep of replaced copies, and repair from them;
the Shipper, the client's repeats, resumed reads and follows. The changes to `raftgroup`, the witnesses, the making of room and most of `httpserver` were not read.

Seen, and not tried: the numbers of versions repeat after acknowledged changes were lost with old metadata, and so does `Quarry-Rewrite-Version`. A follower that resumes
across that has only the size and its last 4 KiB to tell it.
