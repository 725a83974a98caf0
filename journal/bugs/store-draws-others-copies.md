# A store can draw one copy of everything to itself

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** One store of nine kept what it was given and reported that it held nothing. After an hour it had a copy of every slab, four times as much as an honest store. Whoever controls it can read those.
Claiming a huge disk did the same.

**Cause.** The rebalancing divided what is stored by each store's own report of its bytes and its room (`Balancer.weigh`).

**Fix.** Each shard sums the bytes that it has on each store, beside the inventory digest. Before anything moves, a store counts as holding at least that much (`Balancer.countRecorded`).
And the largest store is dealt no more than if it had the second largest's size, unless that would leave others over three quarters full (`fairShares`). So two large disks vouch for each other.
Nothing is taken from a store for this reason, or one of those two would be emptied whenever the other restarts.

**Tests.** `TestAStoreThatClaimsToBeEmptyGetsNoMoreThanItsShare`, `TestAStoreThatClaimsToBeHugeGetsNoMoreThanItsShare`, and for honest unequal disks
`TestTheLargestStoreCountsAsTheNextUntilTheOthersNeedItsRoom`.

**Cost.** The data folders' format is 8. A disk that alone is larger than all others fills later than they do.
A round asks each shard once more. Drains, repairs and the placing of writes are unchanged.

**What remains.** Beside stores that are over three quarters full, a store that claims room gets what they have beyond that: `TestAStoreThatClaimsRoomBesideFullOnesGetsNoMoreThanItsShare`, which is expected to fail.
An honest large disk says and does exactly the same, and must be used then, or writes would get 507 with that disk nearly empty. Only a size that the operator states could tell the two apart, and that is a new feature.
For the same reason two stores that lie together are believed, and a store that keeps losing its copies keeps being dealt others.

To hold each store to the size with which it joined, as to its rack, was weighed and not built. It would leave a disk unused that an operator has grown, and would keep nothing from the thief:
with no lie about its size, one store of nine that went down and came back empty five times had seen 41 slabs, where its share was 13 (`TestAStoreThatKeepsLosingItsCopiesSeesNoMoreThanItsShare`, expected to fail).
A replaced disk does the same, and must be refilled. So no rule of placement ends this. Encrypting chunks at the gateway would, under keys that no store sees, and that is a new format.

**Review.** The fix had kept any round from beginning while a shard was down, so a new store got no copies from the running shards. Now a shard that is down counts as having nothing
(`TestAnEmptyStoreIsGivenCopiesWhileAShardIsDown`). A store that claims to be empty then hides that shard's part of its bytes, for one round: the next waits for the shard.
In 100,000 random clusters with racks and unequal disks, the shares added up, kept to the racks' limit, and were settled after one full round. The shards' sums matched the stores' bytes
after striping, a restart, a drain and deletions. One test [was replaced](../replaced-tests.md#the-store-that-claims-to-be-empty).
