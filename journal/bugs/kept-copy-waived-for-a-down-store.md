# The only real copy is waived on the word of two wrong folders

**Found by** the tester of the promises, on real processes.

**How it showed.** A slab was listed on three wrong folders, and kept its copy on a dead store that was being drained. One of the three got its real disk back,
and stopped before it was refilled. A gateway waived the kept copy, and the dead store was removed. With the other disks back, all twelve files were lost.

**Cause.** The gateway went by the roster's marks alone. The remounted store was no longer marked, so it counted as a safe holder, and as it was down, nobody asked it for its copy.

**Fix.** While any listed store is emptied, a trusted one counts only if it has shown its copy (`placement.NeedsReplaced`). One that is down or unusable shows none.
That holds for the waiver, and for a full store's sweep of replaced copies. A repair or a move onto an emptied store now asks too, and otherwise keeps the old copy: a 6+3 stripe
with two stores down lost a real fragment in that way. Moves are planned only for slabs whose stores have all shown their copies.

**Tests.** `TestNoKeptCopyIsWaivedForATrustedStoreThatIsDown`, `TestARepairOntoAWrongFolderCountsNoTrustedStoreThatIsDown` and `TestAReplacedCopyIsNeededUntilEnoughTrustedStoresShowTheirs`.
The sweep has only that last test, of the rule that it shares.

**Cost.** Such a drain waits until the files can be rewritten onto a trusted store, or the operator vouches for the folders. Adding a store ends it, as the first test shows.
