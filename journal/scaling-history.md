# Scaling: before and after

[docs/scaling.md](../docs/scaling.md) used to tell both what Quarry can do and how it got there, and a reader had to
work out which figure was the latest. It now gives only the latest of each. This entry keeps what was taken out. Nothing
was measured again for it. [From one machine to 468](many-machines.md) lists the runs themselves.

## The order of the measurements

| commit | what was measured |
|---|---|
| 278e665 | 1,000 idle stores on one machine |
| f5d9a3c | 100 million entries |
| 149068b | 25, 100 and 400 stores; 15 minutes on 400; the loss of a rack; batches towards 670,000 a second |
| fab3093 and c5df5a2 | 400 stores on 20 machines, before and after the work on [slow machines](slow-machines.md) |
| 6389134 | 300 million entries |

All of these lie before eca90d5, after which the [transport](plain-tls.md) and the [path of a commit](commit-rounds.md)
were replaced.

## The driver that was left out

In the run of 15 minutes on 400 stores, one driver's own machine could not keep up, and it gave up on 660,000 appends.
It was stopped in minute 3, and the other drivers took over its rate with 63,000 new files. With it, p99 is 98 ms and
0.5 % of the appends fail. The first minutes also carried the end of the loading.

## Slow machines, before and after

On the 400 machines the worst of them set the tail. The two commits then ran in turn on 60 machines, three times each.
The hosts took at most 4 % of any machine, so some were made to stutter.

![Append p99 over six runs, before and after](../docs/plots/slow.svg)

| append p99 in each run, ms | before (fab3093) | after (c5df5a2) |
|---|---|---|
| seconds 30 to 50: all sound, and repacking | 36, 31, 34 | 32, 29, 28 |
| to 75: meta nodes and stores stutter | 43, 43, 42 | 37, 33, 32 |
| to 95: a gateway too | **66, 55, 56** | 39, 36, 39 |
| the first 95 s | 42, 40, 39 | 36, 31, 33 |
| then a rack and a meta node are frozen, once each: the slowest append | 1.6 s | 1.6 s |

- Before, the driver took the less busy of the next two gateways. After, it weighed all twelve by their latency. The Go
  client did neither at the time, and [got the same code later](clients-and-gateways.md).
- In the first run of the new build, that balancing flooded one gateway at the start. Some appends waited 20 s, and a
  driver that ran out of descriptors later failed 38. It was fixed afterwards, and not run again there.
- An append cost about 335 µs of CPU before and 300 after, far less than the 782 on the 400 machines. Why is not known.

## Repair, before and after inventory digests

500,000 slabs of one byte in one shard, on 12 stores of one busy machine. [The entry on tallies](tallies.md), as the
digests were then called, tells how they came about.

| | walking all records | with digests |
|---|---|---|
| the small store restarts: until healthy; CPU of the other nodes | 7 to 16 s; 16 to 32 s | at most 1 s; at most 0.7 s |
| it dies: until the first repair, with a minute's grace; from there to the last | 71 s; 27 s | 65 to 66 s; 3 to 5 s |
| the large store returns with 100 orphan copies | 46 left after ten minutes | all gone after 5 to 6 s |
| fsck | 107 s | 15 to 32 s |

## A restart with many receipts

After 20 minutes at 60,000 appends a second on one machine (commit 7735593), a meta node was killed. It had about ten
minutes of those receipts to index, and served 3.3 s after its start. With 100 million entries and few receipts, the
same took 0.11 s.
