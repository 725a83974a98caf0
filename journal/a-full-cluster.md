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
