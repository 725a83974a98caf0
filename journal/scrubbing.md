# Each store scrubs itself

**The problem.** A shard's leader had one copy verified at a time. So the pace followed the shards and not the disks: a pass over 32 PB would have taken a year.

**Who tells the shard.** A store knows no slab's shape, so it fetches the records of 1,024 copies at a time. The question was how damage gets to the leader.

| option | |
|---|---|
| Stores propose `suspect_slab` | A store may commit nothing today, and one that is hostile could then make any slab a suspect |
| Show the copy as short, or as interrupted | It needs no new field. But fsck would name the wrong bytes, or each scan would read the copy again, unpaced |
| **Name it beside the inventory digest** | The leader asks for that every 30 s anyway, and takes a store's word only for its own listed copies. They are then verified like any suspect |

The leaders' scrub stays for clusters that have not finished their upgrade, as their old stores do not scrub.

**The pace.** A pass is planned for 25 days, by the store's bytes and copies, and is never slower than the former 4 MiB/s. That is 7 MB/s for 15 TB, of the 29 that a hard disk spares, so it holds up to about 60 TB.
It rests for a second before each block while the disk takes part in a repair. Only the arithmetic is tested over a month.

**Restarts.** The position is saved beside the identity, once a minute, but not beyond damage of which the shard has yet to hear, so that a restart finds that again.
