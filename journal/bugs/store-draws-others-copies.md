# A store can draw one copy of everything to itself

**How it showed.** One store of nine kept what it was given and reported that it held nothing. After an hour it had a copy of every slab, four times as much as an honest store. Whoever controls it can read those.
Claiming a huge disk did the same.

**Cause.** The rebalancing divided what is stored by each store's own report of its bytes and its room (`Balancer.weigh`).

**Fix.** Each shard sums the bytes that it has on each store, beside the inventory digest. Before anything moves, a store counts as holding at least that much (`Balancer.countRecorded`).
And the largest store is dealt no more than if it had the second largest's size, unless that would leave others over three quarters full (`fairShares`). So two large disks vouch for each other.
Nothing is taken from a store for this reason, or one of those two would be emptied whenever the other restarts.

**Tests.** `TestAStoreThatClaimsToBeEmptyGetsNoMoreThanItsShare`, `TestAStoreThatClaimsToBeHugeGetsNoMoreThanItsShare`, and for honest unequal disks
`TestTheLargestStoreCountsAsTheNextUntilTheOthersNeedItsRoom`.

**Cost.** The data folders' format is 8. A disk that alone is larger than all others fills later than they do. No round of rebalancing begins while a shard does not answer; before, one could begin but not end.
A round asks each shard once more. Drains, repairs and the placing of writes are unchanged.

**What remains.** Beside stores that are over three quarters full, a store that claims room gets what they have beyond that: `TestAStoreThatClaimsRoomBesideFullOnesGetsNoMoreThanItsShare`, which is expected to fail.
An honest large disk says and does exactly the same, and must be used then, or writes would get 507 with that disk nearly empty. Only a size that the operator states could tell the two apart, and that is a new feature.
For the same reason two stores that lie together are believed, and a store that keeps losing its copies keeps being dealt others.
