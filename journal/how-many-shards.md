# How many shards a new cluster gets

**The problem.** The number of shards is fixed when a cluster is founded. The default was 64, and the runbook told an operator who expected more than 30 meta nodes
to choose a higher one. That is a choice that nobody can make well on the first day, and that cannot be undone.

More shards used to cost too much: 256 idle shards took 1.4 cores, a listing read a full page from each, and one shard that was down held up the repair of every staging slab.
Those were mended first ([idle cost](idle-cost.md), [listings](listings.md), [slabs during an outage](slabs-during-an-outage.md)).

**Measured,** in single runs of 8 s of `scripts/bench.sh appends --quick --rate R` with three meta nodes, on seven cores of a busy AMD EPYC:

| shards | 16 | 64 | 256 |
|---|---|---|---|
| 5,000 a second: server CPU an append, µs | 499 | 478 | 475 |
| 30,000 a second | 135 | 146 | 174 |
| median at 30,000, ms | 7.3 | 7.6 | 9.4 |

[The performance page](../docs/performance.md) has the later runs on a quiet machine. At light load a log entry holds about one append however many shards there are, so their number hardly matters.
Under a heavy load, 16 shards get ten appends into each entry, and 256 still only one or two.

**First choice: 256 for `quarry init`** (9f3953c). Too many shards cost a fifth more CPU at the peak, which a further machine makes up for. Too few can be mended only by copying the whole archive.
`quarry up` keeps 16, because its cluster lives on one machine.

Each shard had just been given a cache of 8 MiB, which would have been 2 GiB on a node that holds all 256. The shards now divide one allowance.

**That was wrong, and the default is 64 again.** I had measured CPU on one machine, and not the p99 on [small ones](small-machines.md). With meta nodes of two cores, 64 shards
held 6,000 appends a second (p99 43, 48 and 56 ms), while 256 missed the bound of 50 ms at 6,000 (90 ms) and even at 4,000 (65 ms). So 256 would cost every small cluster
more than a third of its rate, for the sake of clusters larger than Quarry aims at. The cluster of 400 machines had 22 meta nodes, and 64 shards serve about 30.
