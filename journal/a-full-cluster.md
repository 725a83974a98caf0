# A full cluster must write before it can free

Stores refused every write in their last 2 % (at most 1 GiB), repacks included. So deleting some files of a slab freed nothing.
`TestAFullClusterRefusesWritesUntilSomeFilesAreDeleted` fills real stores on small file systems and deletes every third
file. Before, it still got 507 three minutes later. Now the whole test takes 43 s.

**Punching out dead chunks** would need no room. But staged chunks have no index, and each hole would need the verdict
about readers that only a whole slab has now. Not built.

**First attempt: a reserve.** Users stop at 4 GiB, or an eighth of a small disk, and repacks that empty a slab may go on. That alone
cannot help after a third is deleted, since only slabs that are half dead are emptied. So while the cluster is full, each shard's
reclaimer also picks one slab a second that is an eighth dead.

The tests passed. Then three stores of 1,200 MiB were filled in 20 s with files of 200 KiB, and it failed: the repacker used up the
reserve, and freed nothing. A staging slab goes only when all shards have moved all their files out of it, and none had got that far.
Deleting a third of the files changed nothing in 90 s. *The wrong guess* was that room spent on emptying a slab soon comes back.

**What stands:**

- A staged byte books the room for its repack. So whatever was accepted can be repacked, in any order.
- In a full cluster a repacker serves one shard at a time, and a file that finds no room keeps its place in the queue. So
  few slabs are half emptied when the reserve runs out. This was reasoned, not measured apart.
- Only a swap out of a staging or a chosen slab may use the reserve, and not one from stripes into copies. Merging, changes of
  tier and repair wait: they could take the room and give none back.

The same trial then got its first 507 at 2,688 files. A third of them was deleted, and it went on to 5,368 live files, all read back right,
with the disks at 88 % and the reserve whole. *The price:* near the end a fast writer is refused until its last writes have been repacked,
and each such round gives it half of what is left. Filling the last megabytes took nine minutes.

## After a restart

Bookings are in memory, and a store cannot tell which of its copies are staged. With repacking paused, a cluster that was filled, restarted and
filled again never emptied its backlog (`TestAStoreThatRestartsKeepsRoomToRepackItsStagedBytes`). Only the last of these was built:

| | why not |
|---|---|
| a bit in the copy's id, and so in its file's name | It would do away with bookings. But the state machine makes the ids, and a log replayed by another version would name other copies than were written: a new format |
| a file of bookings beside the copies | It is one more thing that an old disk rolls back, and that must be written to a full one |
| ask the records about every copy | 400 million records after a power cut at the target, which is what tallies had just ended |
| **ask about each home's newest copies, until 256 in a row are not staged** | chosen; and a store asks nothing while it has room to repack all that it started with |

It can miss old staged bytes behind many newer slabs. Then things are as they were before.

## A burst counted three times

A booking lasted until its staging slab was deleted, which needs every file to have left it. Meanwhile a repacked byte counted as staged, as booked and as repacked,
so a burst of a third of the room got 507 ([how it showed](fault-runs.md#a-burst-of-appends-got-507-from-disks-that-were-half-empty)).

| | |
|---|---|
| writes wait for room | built and taken back: a cluster that was really full refused them later than clients wait |
| a pack's bytes pay off bookings on the store that takes them | not built: that is seldom the store that booked them, and the swap may be refused |
| the repacker tells the stores after each swap | not built: calls from every repacker to every store, though few disks are ever short of room |
| **a store that is short of room asks the shards for their holds** | chosen. It needs no new message, and also counts what was deleted. A shard that is silent keeps its share booked |

With the lifecycle test's disks cut from 2,048 to 1,750 MiB, the old program got 507 in three runs of three, and the new one passed all three.
The price is that stores may read holds, which name no file. A burst still counts twice.

*The wrong guess* was that four rounds a second cost nothing. In a simulated full cluster of ten stores with repacking paused, the check for storms of messages caught
3,433 calls to witnesses in 30 s. A store now asks only if that could give it room, and ever more rarely, down to every 4 s, while nothing changes.
