# Repair onto a slow store came to a halt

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
