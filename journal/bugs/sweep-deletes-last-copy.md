# A store that came back with the last copy of a live slab deleted it

**Found by** the review of 0742b95.

**How it showed.** A store was away, and its copy was replaced. Later the three listed copies were lost. The operator
brought the first store back, as the status advised, and its sweep deleted the only bytes that were left.

**Cause.** The sweep deleted every copy that the record did not list, and repair looked only at the listed ones.

**Fix.** Before it deletes a replaced copy of a live slab, a store asks the listed stores for theirs. It keeps its own
unless all have one of full length, and the slab is no suspect. A full store, whose room repair may need, is content if
the slab could lose one more. Copies of deleted slabs, such as those of aborted repacks, go as before.

When the listed copies on serving stores do not suffice, repair asks every store for any copy of the slab
(`repair/sources.go`), and makes the new ones from what it finds. That includes a listed copy on a store that was given up.

**Tests.** `TestTheSweepKeepsTheLastCopyOfALiveSlab` in `maintenance/reclaim`. In `maintenance/repair`:
`TestAReplacedCopyThatTurnsUpSavesItsSlab`, `TestReplacedFragmentsThatTurnUpSaveTheirStripe`,
`TestAStoreThatWasGivenUpIsStillASource`.

**Cost.** Replaced copies take room for as long as their slabs lack a copy. A new call, `store.Find`, and a field
`suspects` in a shard's answer. Stores may call `store.Stat`, which tells them the lengths of copies. A scan spends up to
two seconds more on each page that has unreadable slabs. While a replaced copy lies beside its successor, each round of the sweep reads that successor, without pacing.

**Rot that nobody has reported.** The sweep went by the lengths of the listed copies, so it deleted the last sound one if all of those had rotted unnoticed.
It now has them verified until enough have proved sound, which as a rule takes one (`TestAReplacedCopyOutlivesListedOnesThatHaveRottedUnnoticed`). Stores may call `store.Verify` for that.

At first a round verified for only 15 s, and then went by the lengths. An independent review lost a file that way on slow disks (the same test). Now replaced copies of live slabs
are checked beside the rounds, for as long as it takes, and none goes unchecked. The cost: a store that was long away gets their room back only as fast as the others read, which can be hours.
A review of that found that [a check could be old](sweep-trusts-an-old-check.md) by the time of the deletion.

**Review.** An independent review put real disks back in stages, and after drains and repacks. What it found lay with [repacks and moves](unmounted-store-disks-lose-old-data.md), and nothing with the sweep.

**A bug of the fix.** `TestStripesOutliveThreeStoresAndAreRepaired` failed once. A store that had just restarted kept a rotten fragment that was
replaced on that same store, and the sweep then spared it for as long as another store was down. The test waited five minutes for the rot to go, by when the
stripes had been narrowed. A replaced copy now goes regardless if its successor lies on the same store
(`TestAReplacedCopyGoesBesideItsSuccessorThoughItsSlabLacksAnother`).

**Review of that fix.** An independent review broke it as it stood on e59de24, where "whole" means only of full length. In the simulation, a store had a sound replaced
copy beside a rotten successor, while the other two stores were away. The sweep deleted the sound one, even when the slab was a suspect, and when the others came back
empty the slab was lost. The sweep of 87bb3d4 kept the copy, and repair saved the slab. With the other stores up, and their copies lost or rotten, both saved it.
So the store now reads every frame of the successor first, and keeps the replaced copy unless all are sound (`TestAReplacedCopyOutlivesARottenSuccessor`).
The review then tried seven kinds of damage to the successor of a 3 MiB file's copy: a bit in the middle or in the last byte, a short or an empty file, zeros, misplaced frames
and a bad sector. Each time repair made a new copy from the replaced one, and nothing was lost; with the sweep of e59de24, five of them lost the file. Fragments of stripes were not tried.
