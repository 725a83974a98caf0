# An aborted repack's orphan waited behind all deletions that its store had missed

**Found by** the review of 0742b95, which expected it at a large size and listed it as [a suspicion](../suspicions.md).

**How it showed.** A store came back having missed 1,200 deletions, each made to take as long as a thousand. Its youngest orphan was still there after ten minutes, against guarantee 5.

**Cause.** The store's sweep went through its copies from the oldest id on, shard after shard, and a round lasted until all were deleted.

**Fix.** The sweep takes the youngest copies first, and the shards take turns (`StoreSweeper.youngestFirst`). A store that is in touch loses an aborted repack's copies within minutes,
so those that it still has are among the last that it got. A round that has been deleting for 20 s ends, and the next begins at once, so an orphan that arises meanwhile is found too.

**Tests.** `TestAFreshOrphanDoesNotWaitBehindAMassOfMissedDeletions`.

**Cost.** A round lists the doubtful copies in memory, 16 bytes each. During a mass deletion it asks again about the younger live ones every 20 s, and syncs the folder once for 64 copies.

**Review.** A store with slow deletions had 1,100 orphans among 6,000 copies, most of them behind a whole page of younger live ones. All were gone after four minutes, and no other copy was.
