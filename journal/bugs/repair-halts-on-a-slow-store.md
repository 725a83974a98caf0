# Repair onto a slow store came to a halt

**Found by** the review of 0742b95.

**How it showed.** A store of a small cluster came back empty, and 64 shards each ordered a copy. Each order got its turn
with seconds left, was cancelled half done, and queued again. The link stayed full, and no copy was completed.

**Cause.** An order had 90 s in all, which ran while it waited in the store's queue. A copy that took longer than that by
itself could never be made either, and verifications had the same limit for all copies of a slab together.

**Fix.** A fetch or a verification is timed by its progress. The store counts the blocks of each, and for one that waits,
those of the work ahead of it (`store/background.go`). The meta node asks every 15 s, renews the grants, and gives up after
90 s without progress, or after an hour (`repair/progress.go`). A fetch that has waited for a minute is refused before it
has done anything, so that another store can be tried. Drains, rebalancing and rebuilt fragments take the same way.

**Tests.** `TestRepairOntoASlowStoreMakesProgress` in `maintenance/repair`.

**Cost.** A new call, `store.Progress`, made only for work that lasts over 15 s. A shard's other repairs wait for a slow copy
for longer than before.

**Review.** An independent review found that the fix let one crawling copy hold up all of its shard's work for up to an hour, also the repair of a store that died
meanwhile. Now copying that has lasted 90 s gives way when a store is given up, and a move when any store comes or goes (`untilUrgent`). A store that took that long is
a last resort for ten minutes. `TestACrawlingCopyHoldsUpNoOtherRepair` shows it. A store that needs over 90 s for one block, of 2 MiB, still counts as stuck.

`TestAnEmptyStoreGetsItsShareAndThenNothingMoves` failed on one commit of this work, through an older fault. Rebalancing draws its copies by lot, and ended at the
first round that achieved nothing. With five copies left to move, a round may draw none, and a store then stayed a sixth short of its share. Now two such
rounds are tried again (`RetryRebalance`). With that change alone, the commit passes.
