# A store could keep itself from being removed

**Found by** the review of 0742b95.

**How it showed.** It claimed to hold an exabyte, and every drain was refused for lack of room.

**Cause.** `checkRoom` believed the leaving store's report.

**Fix.** The bytes that must move come from the shards' records alone. If those cannot all be read in time, the share of the bins that was read scales them.
A negative amount makes a report void, and a huge one is capped, so no store's number cancels or overflows the others' room.

**Tests.** `TestAStolenStoreCannotVetoItsRemoval`, `TestNonsenseEndsNoNodeAsAnAnswer`.

**Cost.** Slabs that are still open have no length in their records, and are left out of the estimate.

**Review.** An independent review found two more ways to put off a removal, and a check that the fix had lost. Each test fails without its fix.

- A store that claimed a rack of its own could not be drained beside one or two racks. Beside one, every write also needed a copy on it, so it could stop all writes. The roster now keeps the rack with
  which a store joined. Cost: a rack that is changed by hand in a store's identity has no effect, and the store must be replaced. `TestAStoreGainsNothingByClaimingARackOfItsOwn`.
- A store that feigned progress held a repair, and with it the shard's drains, for an hour at a time. A draining store's progress no longer counts. Cost: its scrub of one copy is given up after 90 s. `TestAStoreThatFeignsProgressIsSoonRemoved`.
- While no shard answered, every drain was accepted, whatever room there was. The store's own report counts then, as before. `TestADrainIsRefusedForLackOfRoomThoughNoRecordCanBeRead`.

On real processes, 3,000 callers sent 127,000 changing heartbeats for one store. No write took over 0.3 s, a meta node took 480 MiB at most, and the store was removed at once.

**What remains.** Whoever steals an identity before its first start chooses its rack. A store that really is the last of its rack is drained only once another has been added there, as `quarry node replace` does.
