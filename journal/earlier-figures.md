# Earlier figures

These figures once stood on [the performance page](../docs/performance.md) or among the guarantees. Those of the first five sections predate b6c3093, and come from virtual machines with 32 vCPUs and one disk, of which the
driver had 8 unless it says otherwise. Each run had a fresh cluster, and none had a wrong answer. A figure that stands alone is a single run.

## Commit 00495c6 against eca90d5

The other sections of this page were measured before the [transport](plain-tls.md) and the [path of a commit](commit-rounds.md) were replaced.
Here commits eca90d5 and 00495c6 alternated three times on one AMD EPYC machine, where the driver had ten of the 32 cores. These short runs give no verdict on settling.

    scripts/bench.sh appends --rate 60000 --duration 60s --quick
    scripts/bench.sh appends --rate 5000 --duration 15s --quick

| | eca90d5 | 00495c6 |
|---|---|---|
| 60,000 a second: server CPU an append, µs | 238, 222, 211 | 206, 200, 206 |
| p50, ms | 13.2, 12.5, 11.7 | 12.8, 12.3, 12.8 |
| p99, ms | 115, 30, 26 | 34, 27, 31 |
| 5,000 a second: server CPU an append, µs | 1,037, 1,116, 1,098 | 743, 756, 693 |
| p50, ms | 5.2, 5.4, 5.3 | 5.2, 5.2, 4.9 |
| p99, ms | 7.9, 8.1, 7.9 | 8.8, 8.4, 8.3 |

A light load costs a third less and a heavy one 7 % less, and neither is answered sooner. The journal has the figures for [an idle cluster](idle-cost.md),
[a failing meta node](failover.md) and [large records](large-records-and-the-disk.md).

## The headline run

**60,000 settled appends a second for 20 minutes, at 225 µs of server CPU each and 1.48 bytes repacked per byte.** That is
14 null HTTP requests of that machine, against a target of 10, and memory was not flat. No higher rate was run for as long.

    scripts/bench.sh appends --rate 60000 --duration 20m --limits /tmp

| | 60,000 a second, 20 minutes (7735593) | 50,000, 15 minutes (a7b529b) | 22,000, 15 minutes (1b8aeb2) |
|---|---|---|---|
| verdict | **settled** | settled | settled |
| append p50, p99, p99.9, ms | 11.8, 42.2, 92 | 10.6, 36.1, 94 | 7.6, 28.9, 200 |
| p99 of the worst ten seconds, ms | 206 | 276 | 311 |
| a read's first byte, p99, ms | 23.8 | 17.7 | 11.8 |
| failed requests, wrong answers | 0, 0 of 72.7 million | 0, 0 of 45.4 million | 0, 0 of 20.0 million |
| server CPU an append, µs (null requests) | 225 (14) | 257 (16) | 602 (41) |
| bytes repacked per byte written | 1.48 | 1.47 | 1.67 |
| swaps committed, refused | 3,472,035, 195 | 2,450,038, 128 | 1,802,981, 246 |
| memory in the second and the last quarter, GB | 6.7, 7.5 | 5.7, 6.7 | 4.5, 5.1 |

- On that machine, an Intel Xeon, a null request cost 15.8 µs and an fsync took 0.20 ms. Of the 225 µs, the meta nodes took 94, the gateway
  81, the stores 29 and the repacker 21.
- Twelve of 120 ten-second windows had a p99 over 50 ms. One, in the tenth minute, had 206 for a reason not known; the others at most 65.
- Memory in each eighth of the run was 4.8, 6.0, 6.5, 6.9, 7.1, 7.1, 7.6 and 7.4 GB. The index of receipts grows for 15 minutes, by about 1 GB
  over the three meta nodes, by arithmetic. Five more minutes are too few to show that memory then stays level.
- Afterwards a meta node was killed, with about ten minutes of those receipts to index. It served 3.3 s after its start, and was healthy after 3.9.

The journal tells how it got there: [the first round](following-the-bottleneck.md), [cheaper commits](cheaper-commits.md),
[the stall at each checkpoint](the-stall-at-each-checkpoint.md), [giving way](giving-way.md), [large data](large-data.md).

## The targets

Commit 7735593 against the baseline [v0.1.0](baseline.md). Where there are three figures, the two alternated on one quiet
AMD EPYC machine. There a null request cost 21.9 µs, an fsync took 0.29 ms, and the disk took three copies at 675 MB/s.

| what | target | measured | v0.1.0 | |
|---|---|---|---|---|
| settled appends a second | 50,000 for 15 minutes | see above | | met |
| p99 at that rate, for 60 s, ms | 50 | 22.3, 21.6, 22.0 | 979, 119, 934 | |
| server CPU an append | 10 null requests | 14 in the headline run | | **missed** |
| the same for 60 s, with some repacking still to do, µs | | 226, 219, 220: 10 null requests there | 372, 383, 354 | |
| memory | flat | see above. Peak in 60 s: 4.4, 4.3, 4.4 GB | 3.9, 3.6, 3.9 | **missed** |
| one hot file, 256 writers | 20,000 a second | 29,078, 31,320, 31,240 | 21,961, 24,242, 23,218 | met |
| p99 at 5,000 a second | 10 ms | 8.6; 9.2 in its worst 10 s | | met |
| p99, repacker running against paused¹ ² | 1.2× | 1.12×. A second pair had 1.27×, while the host withheld 211 and 406 core-seconds | | met in the quiet pair |
| a store killed² | p99 100 ms, no failure | at most 34 ms in each of the next 10 s | | met |
| a store frozen² | the same | at most 68 ms | | met |
| a meta node killed² | writes in 3 s, queue gone in 10 s | longest wait 1.5 s; p99 15 ms again after 2 s | | met |
| repack, 100 × 4 KiB | 40,000 files a minute | 94,448, over 16 s | | met |
| repack, 1,000 × 4 KiB³ | 6,000 a minute | 10,690, over 28 s | | met |
| bytes repacked per byte, logs of 1 GB⁴ | 3 | 1.0 for a log of 4 GB written fast; slow logs up to 2.9 [on the planner alone](merging.md) | | met; slow logs not run on a cluster |
| read of 1,000 appends against a put, before repack | 3× | 1.18, 1.13, 1.14 | 1.18, 1.21, 1.17 | met |
| the same, after | 1.1× | 0.87, 0.86, 0.87 | 1.08, 1.05, 1.07 | met |
| large put, MB/s | 70 % of the disk: 473 | 692, 644, 675 | 708, 607, 642 | met on this disk⁵ |
| large get, 8 readers, MB/s | 4,000 | 4,195, 4,364, 4,336 | 3,376, 3,295, 3,307 | met |
| follow, 1,000 followers, p99, ms | 20 | 3.1, 3.1, 2.9 | 5.0, 4.9, 5.3 | met |

The code has changed since, in its reads' quorums, heartbeats and detours. Commit 4f5b047 was timed again at 50,000 a second for 60 s, alternately with v0.1.0: p99 24.8, 22.9 and 22.7 ms
against 516, 485 and 311; CPU 227, 219 and 221 µs against 395, 370 and 380; peak memory 4.3 to 4.4 GB against 3.6 to 3.7. At 60,000, 84fce6e had a p99 of 116, 37 and 28 ms against
205, 87 and 27 for 7735593, on a host that was quiet only for the last pair. The headline run and the other rows were not repeated.

¹ Commit 01b1862. ² At 35,000 a second, on another such machine. ³ [An earlier commit](large-data.md). ⁴ Commit 586b17a.
⁵ The ranges overlap. On a disk that took 1,095 MB/s, 586b17a reached only 58 to 62 %; a later commit put 878 MB/s on a machine whose disk was not measured.

## Latency against load

![Append p50 and p99 against the offered rate](../docs/plots/latency.svg)

Log text with a mean of 1 KiB, to 100,000 files by Zipf, with reads: `--quick` runs of 45 to 60 s, of commit 7735593 on three
machines. Repacking begins in earnest at 30 s, so they see only its start. They give no verdict, and leave out the CPU of the repacking still to do.

| appends a second | p50 ms | p99 ms | worst 10 s, p99 ms | server CPU, µs an append |
|---|---|---|---|---|
| 5,000 | 5.3 | 8.6 | 9.2 | 1,092 |
| 10,000 | 6.2 | 14.3 | 16.0 | 731 |
| 20,000 | 7.6 | 15.0 | 17.9 | 411 |
| 35,000 | 10.2 | 20.5 | 23.9 | 275 |
| 50,000 | 10.9, 10.7, 10.6 | 22.3, 21.6, 22.0 | 25.9, 23.3, 26.2 | 226, 219, 220 |
| 65,000 | 12.9 | 49.7 | 144 | 214 |
| 80,000 | 15.2 | 184 | 213 | 190 |
| 100,000 in batches of 256 | 13.3 | 49.9 | 105 | 141 |

Near the limit runs differ widely. Slightly earlier commits had a p99 of 45 to 48 ms in three runs at 80,000, and of 1.2 s in one of 275 s at
75,000. [The journal](cheaper-commits.md) has those, and the runs that a full disk spoilt.

## Other loads

- **Media¹:** written at 366 MB/s, p99 73 ms a piece and 37 ms a header; read at 3,194 MB/s, and 3,471 once repacked.
- **Churn¹,** for 15 s: 1,000 files a second, p99 37 ms for a file's requests together. Commit 586b17a had 32.
- **A log of 4 GB in pieces of 4 KiB⁴** was repacked up to its recent tail in 36 s while it took 50 appends a second (0 of
  241 swaps refused, p99 9.0 ms), and in 37 s at 2,000 (0 of 275, p99 11.6 ms). No append was lost.
- **Cold files,** on nine stores and a busy machine: 1.50 bytes stored per byte for a large file, 1.52 for files of 4 KiB. A whole
  read ran at 0.80 to 0.99 of a hot one's speed, and 0.66 to 0.98 with a store down ([journal](stripes.md)).
- **Compression** is on in all figures above but the baseline's and those marked ⁴. [The journal](compression.md) has what it costs and saves.
- **Mass expiry:** see [scaling.md](scaling-before-cells.md#two-million-files-expire-in-a-minute).

## Two rounds, before the stall was found

This is the rebuilt append path ("present"), before [the stall of new connections](the-stall-of-new-connections.md) was mended.

An append waits for [two rounds of fsyncs](../docs/architecture.md#an-append). The present code and the last release, 01c5657, ran alternately on one machine, three times each.

    scripts/bench.sh appends --rate 5000 --duration 8s --quick
    scripts/bench.sh appends --rate 50000 --duration 42s --quick
    scripts/bench.sh appends --rate 70000 --duration 60s --quick
    UP_FLAGS='--meta 5 --replicas 5 --shards 64 --gateways 4' scripts/bench.sh appends --rate 40000 --duration 10s --quick

| appends a second | | 01c5657 | present | aim |
|---|---|---|---|---|
| 5,000 | p50, ms | 10.1, 9.8, 9.5 | 6.3, 6.1, 6.7 | 55 %: **missed** |
| | p99, ms | 19, 15, 14 | 10, 10, 11 | |
| | server CPU an append, µs | 1,153, 1,054, 1,032 | 790, 789, 838 | 55 %: **missed** |
| 50,000 | p50, ms | 21.4, 19.2, 20.4 | 13.4, 13.3, 14.0 | half: **missed** |
| | p99, ms | 57, 38, 51 | 28, 29, **627** | |
| | server CPU an append, µs | 280, 258, 261 | 194, 197, 207 | half: **missed** |
| | a read's first byte, p50, ms | 6.6, 6.1, 6.6 | 4.0, 4.0, 4.2 | |
| 70,000 | p50, ms | 36.9, 23.8, 21.4 | 17.0, 15.8, 15.4 | |
| | p99, ms | 492, 71, 58 | **614, 782, 522** | |
| | failed appends, of 4.2 million | 0, 0, 0 | 0, **45,264, 22,865** | |
| | server CPU an append, µs | 240, 226, 216 | 200, 191, 184 | |
| 40,000, production shape | p50, ms | 41.7, 39.4, 40.7 | 17.2, 16.4, 16.6 | |
| | p99, ms | 76, 70, 72 | 38, 32, **60** | |
| | server CPU an append, µs | 435, 423, 424 | 407, 400, 402 | |

**Under heavy load the present code stalls for up to about a second, which makes its p99 worse than that of 01c5657.** That happened in each run at 70,000 a second, in two of them
30 to 40 s after the start, when repacking begins. It also happened in the third run at 50,000, where 10,115 appends failed (0.5 %). The cause is not known. All nodes shared one disk.
**The highest settled rate has not been measured with this code,** nor has anything on separate machines. To find forgeries, a repair reads two copies and a move three.

## Commit b6c3093

These predate the checks against rollbacks. "Now" and "this code" mean b6c3093. Where an aim is a ratio, it is to eca90d5, whose servers ran alternately with the same driver.
The cluster had 22 cores of an AMD EPYC, and the driver 10.

### Appends a second

The aim is 120,000 settled appends a second in the default shape, and 80,000 in the production shape. **Both are missed.**

    scripts/bench.sh appends --rate 72000 --duration 5m

| 72,000 a second for 5 minutes | first run | second run | third run |
|---|---|---|---|
| verdict | settled | **not settled** | settled |
| append p50, p99, p99.9, ms | 13.9, 42.2, 146 | 14.3, **57.1**, 157 | 13.8, 42.0, 95 |
| p99 of the worst ten seconds, ms | 156 | 186 | 118 |
| slowest fsync of a separate probe, ms | 16 | 169 | 53 |
| a read's first byte, p99, ms | 23.0 | 22.4 | 18.4 |
| failed requests, of 21.8 million | 0 | 0 | 0 |
| server CPU an append, µs | 194 | 193 | 185 |
| bytes repacked per byte written | 1.38 | 1.41 | 1.37 |
| peak memory of all nodes, GB | 6.6 | 6.9 | 6.5 |

The second and third runs were at their worst between 60 and 100 s, when the probe's fsyncs were slow too. The first was at its worst between 30 and 40 s, when repacking begins and the disk was still quick.
Of its 194 µs, the gateway took 88, the meta nodes 65, the stores 22 and the repacker 18.

Three more runs, of the later commit fb57a85 at 65,000 a second on another such machine, had a p99 of **90, 72** and 31 ms, at 227, 221 and 196 µs an append. The host withheld 281, 40 and 7
core-seconds from them, and only the last settled. So **no rate has yet settled in three runs of three** with this code. In pairs of 10 s at 60,000 a second on that machine, fb57a85 took
158, 182 and 143 µs an append, and the code before its packages were rearranged took 194, 185 and 165.

**Memory is level after the first 20 minutes.** One run of 45 minutes at 60,000 a second had 20 cores of a machine whose other cores, and whose disk, were busy with builds and tests.

    scripts/bench.sh appends --rate 60000 --duration 45m --target 'memory_growth_after_20_min_percent<=5'

The nodes' memory in each five minutes was 5.3, 6.7, 7.4, 7.6, 7.7, 7.7, 7.8, 7.9 and 7.9 GB: a growth of 3 % after minute 20. An append cost 158 µs, 1.45 bytes were repacked per byte written,
and none of 164 million answers was wrong. That run was **not settled:** its p99 was 239 ms. Of its 270 windows of ten seconds, 121 had a p99 over 50 ms, and in 95 of those the probe had an fsync of 20 ms or more.
One fsync of 770 ms led to 65,894 refusals with 429, or 0.04 % of the run. No run of 15 minutes has been made on a quiet machine with this code.

These shorter runs show where the limit lies. Each ran once, and all but one with `--quick`.

| shape | appends a second | for | p50, ms | p99, ms | |
|---|---|---|---|---|---|
| default | 72,000 | 60 s | 13.5 | 30 | |
| | 85,000 | 60 s | 15.1 | 44 | |
| | 100,000 | 60 s | 190 | **2,736** | It fell behind when repacking began. |
| production | 45,000 | 45 s | 12.6 | 34 | |
| | 50,000 | 100 s | 14.2 | 44 | This full run settled, at 378 µs an append and 10.6 GB of memory. |
| | 60,000 | 45 s | 19.8 | **57** | |
| | 80,000 | 45 s | 29.4 | **1,163** | 23,119 appends failed; the errors shown were 429. |

### The cost of an append

    scripts/bench.sh appends --rate 60000 --duration 20s --quick
    scripts/bench.sh appends --rate 5000 --duration 10s --quick    # also in the production shape, and with UP_FLAGS='--shards 256'
    scripts/bench.sh idle --wait 10s --duration 8s

These runs end before repacking begins in earnest. The ratios are of medians.

| | aim | eca90d5 | now | |
|---|---|---|---|---|
| 60,000 a second: server CPU an append, µs | 50 % | 222, 184, 204 | 154, 141, 159 | 76 %: **missed** |
| 5,000 a second: server CPU an append, µs | 40 % | 1,098, 974, 1,209 | 446, 451, 491 | 41 %: **narrowly missed** |
| its median, ms | no worse | 5.4, 5.2, 5.8 | 4.9, 4.9, 5.1 | met |
| the same in the production shape, µs | 40 % | 2,627, 2,632, 2,573 | 1,307, 1,268, 1,303 | 50 %: **missed** |
| its median, ms | no worse | 6.6, 6.5, 6.4 | 6.2, 6.4, 6.4 | met |
| 5,000 a second with 256 shards, µs | 1.2 times that with 16 | | 549, 546, 573 | 1.22: **narrowly missed** |
| an idle cluster, cores | 0.05 | 0.220, 0.175, 0.214 | 0.046, 0.042, 0.050 | met, with no slack |
| the same with 256 shards | | | 0.105, 0.091, 0.119 | |

### Light loads and one writer

The *skeleton* is a program with Quarry's processes, TLS messages and fsyncs, and none of its work. It is not in this repository. It and Quarry alternated under one driver, for 3 s a load.

| median, ms | aim | skeleton | eca90d5 | now | |
|---|---|---|---|---|---|
| one writer | 1.15 times the skeleton's | 1.80, 1.56, 1.71 | 2.85 | 1.64, 2.23, 2.26 | 1.30: **missed** |
| 1,000 a second | the same | 2.35, 2.18, 2.55 | 4.52 | 3.15, 3.20, 3.33 | 1.36: **missed** |

One ordered writer with 64 records in flight should be twice as fast as with eca90d5. **That is missed.** Both columns use the present Go client, which joins waiting records
into one append. The client of eca90d5 sent each as an append of its own, as `--separate` does, and the gain over that is 1.7 times.

    scripts/bench.sh writer --in-flight 64 --duration 3s

| records a second | eca90d5's servers | now |
|---|---|---|
| joined by the client | 21,266, 23,112, 21,092 | 25,521, 25,468, 24,244 |
| with `--separate` | 15,387, 16,683, 15,043 | 16,315, 17,987, 16,215 |

### Failures and surges

    FAULT='kill meta-1 12' scripts/bench.sh appends --rate 50000 --duration 30s --quick   # and freeze
    scripts/bench.sh appends --rate 72000 --duration 90s --surge 1m --quick

| | aim | now | |
|---|---|---|---|
| a meta node is killed: the longest pause of writes | 500 ms | 182 ms, and no request failed | met |
| a meta node is frozen for 15 s | 1 s | 619 ms, and no request failed | met |
| twice the rate for a minute: what gets through | 90 % of the rate | 111 % | met |
| the p99 of the 429s that the rest gets | 50 ms | 3.2 s, with a median of 119 ms | **missed** |
| all is normal again after | 5 s | not in the 15 s that were left | **missed** |

Late in the surge, appends had a p99 of 10 s. The host withheld about 1,000 core-seconds during that run and the two minutes before it, so it may show the host as much as Quarry.
On a quieter host, commit 784b109 served 111 % of 80,000 a second and was normal after 1 s, but its 429s had a p99 of 1.5 s ([journal](surges.md)).

### Large records

The aim is to settle at 150 MB/s, or at 80 % of what the disk allows for all copies and repacking. Such a disk sustains about 400 MB/s once its cache is full, which puts
[those marks](large-records-and-the-disk.md) at 52 MB/s for recordings and 87 MB/s for log records. Both runs were a little above their marks, and none was made at them.

    scripts/bench.sh media --rate 55MB --writers 500 --size 16MiB --min-piece 32KiB --max-piece 512KiB --duration 100s
    scripts/bench.sh appends --rate 9800 --size long --pulse 1s --connections 1000 --duration 100s

| | MB/s | p50, ms | p99, ms | the probe's slowest fsync, ms | |
|---|---|---|---|---|---|
| 500 recordings | 55 | 6.0 | 82 | 76 | not settled: **missed** |
| log records of 4 to 16 KiB, in bursts | 100 | 25 | 479 | 59 | not settled: **missed** |

No request failed. In both runs the slow stretches were those in which the probe's fsyncs were slow too.

### Beside JetStream and Ceph

    compare/run.sh

This is one run, with 3 s for each load. [compare/README.md](../compare/README.md) tells how the systems are set up and where their promises differ. The best figure of a row is in bold.

| appends of 1 KiB | Quarry | JetStream | Ceph |
|---|---:|---:|---:|
| one writer: median / p99, ms | 2.48 / 4.0 | **1.74 / 2.6** | 2.10 / 3.2 |
| 1,000 a second: median / p99, ms | 3.30 / 5.6 | **2.51 / 4.1** | 3.76 / 5.8 |
| 1,000 a second: cores | **2.54** | 2.58 | 2.92 |
| highest rate with a p99 under 50 ms, for 3 s | **73,200** | 11,900 | 10,100 |
| at that rate: the servers' / the driver's cores | 13.3 / 4.3 | 8.5 / 1.9 | 15.8 / 2.2 |
| one file in order, 64 in flight: records a second | **16,700** | 11,600 | 4,500 |
| the same, joined by the writer into one append | 17,000 | **23,400** | 22,200 |
| idle: cores | 0.05 | **0.04** | **0.04** |
| idle: MiB | 184 | **51** | 438 |

Quarry takes six times the rate of either. **It loses to both** for a lone writer, for a writer that joins its own records, and in idle CPU. It also loses to JetStream at 1,000 a second and in
idle memory. JetStream waits for one round of fsyncs on two servers, and Quarry waited for two rounds. Quarry's lead with 64 in flight comes from its client's joining of records.

### Other loads

These pairs ran once each, for a few seconds, shortly before the surge above and so perhaps on a busy host. They can show only a large change.

| | command after `scripts/bench.sh` | eca90d5 | now |
|---|---|---|---|
| large put; get by 8 readers, MB/s | `large` | 499; 3,940 | 654; 4,829 |
| 1,000 followers: p50; p99, ms | `follow --duration 5s` | 1.7; 176 | 2.8; 5.8 |
| one hot file with 256 writers, appends a second | `hotfile --size 0 --rate 0 --piece mixed --duration 5s` | 26,714 | 23,413 |
| time to read 1,000 appends against a put: before repacking; after | `read` | 1.11; 0.88 | 1.44; 0.97 |

The hot file, the followers' median and the read before repacking came out worse. Their aims still hold: 20,000 a second, a p99 of 20 ms, and 3 times a put before repacking and 1.1 after.

The rows below were **not repeated** on the present code. [The journal](earlier-figures.md) has their conditions, and more of them.

| | commit | |
|---|---|---|
| repacks a minute, of 100 pieces of 4 KiB | 7735593 | 94,448 |
| the worst p99 after a store is killed; frozen, at 35,000 a second | 7735593 | 34 ms; 68 ms |
| p99 with the repacker running against paused | 01b1862 | 1.12 and 1.27 times |
| media as fast as it goes: written; read | 01b1862 | 366 MB/s; 3,194 MB/s |
| 1,000 short-lived files a second: p99 | 01b1862 | 37 ms |

### On separate machines

Five meta nodes of two cores, ten stores of one, three gateways of three with a repacker each, and a driver of six; five replicas, HTTPS, and records of 4 KiB.
Commits eca90d5 and b6c3093 ran on the same virtual machines (AMD EPYC), whose traffic goes through a tunnel that uses their own cores. On another set of such machines eca90d5 reached 5,000 a second, so compare only within this section.

| what | aim | eca90d5, 64 shards | b6c3093, 64 shards | b6c3093, 256 shards |
|---|---|---|---|---|
| settled appends a second | three times eca90d5's | 2,000 | 6,000 in two runs of three: **narrowly missed** | under 4,000: **missed** |
| idle median, above four round trips and two fsyncs | 15 % | 39 % | not measured | 16 and 21 %: **missed** |
| slowest append when a store loses power | 200 ms | 78 ms | 116 ms (468bb79) | 145 ms: met, but see below |

**Rates.** Each run lasted 100 s on a fresh cluster. None had a failed request or a wrong answer, and only the p99 was ever missed.

| | appends a second | p50, ms | p99, ms | server CPU an append, µs |
|---|---|---|---|---|
| eca90d5¹ | 1,500 | 16.6 | 41 | 4,811 |
| | 2,000 | 18.4 | 46 | 3,829 |
| | 2,500 | 20.9 | **76** | 3,245 |
| | 4,000 | 27.6 | **105** | 2,128 |
| b6c3093, 64 shards | 6,000 | 24.2, 25.5, 28.3 | 43, 48, **56** | 1,115, 1,121, 1,175 |
| b6c3093, 256 shards | 6,000 | 25.6 | **90** | 1,472 |
| | 4,000¹ | 24.7 | **65** | 1,652 |

¹ With `--quick`, which leaves out the last repacking, its CPU, and the check of the files' pieces.

The meta nodes are the limit. These runs are why the default is 64 shards and [not 256](how-many-shards.md). At 12,000 a second, the first wave of repacking stalled appends for up to two seconds.

**Idle.** At 50 appends a second, b6c3093 had medians of 16.5, 16.4 and 15.9 ms, just after four round trips and two fsyncs had taken 14.2. Later it had 18.4, 17.8 and 16.9 against 14.7.
eca90d5 had 16.4, 16.1 and 16.4 against 11.8. So the two are equally quick, and what differed was the probe. On the faster machines, eca90d5 and 6d2977f had 11.4 and 11.5 ms against 11.3.

**Power cuts.** Three stores in turn lost their power, and with it all that they had not synced, and were started again. The third was cut off first, so that it was silent. At 4,000 a second
the slowest appends around the three cuts took 88, 145 and 116 ms. Three seconds after the third store came back one took **225 ms**, for a reason not known. No append failed,
all 168,275 were read back and verified, and `fsck` found no chunk missing. The runs with 64 shards had 1,500 (eca90d5) and 5,000 appends a second.

`scripts/machines.sh` lays such a cluster out and runs it, and a script timed the round trips and fsyncs. [The journal](small-machines.md) has the other runs.

    scripts/machines.sh layout trial "$metas" "$stores" "$gateways"
    scripts/machines.sh start trial HOST /data/trial                                   # on each host
    scripts/machines.sh bench trial appends --rate 6000 --size 4KiB --duration 100s    # on the driver

## What faults cost before the panels

The table shows the slowest append around each fault, retries included. [The journal](fault-runs.md) has the
runs. The first were on one busy machine. The other two were on 25 small machines, different ones each time, with both
APIs and cold files in use, and with nodes joining and leaving.

| fault | aim | one machine, three runs | 25 machines, last run | 25 machines, the run before |
|---|---|---|---|---|
| a store killed, or its power cut | 200 ms | 61–92 ms | **0.3–0.4 s**, also for two at once | **0.4–0.5 s**; **1.1 s** for two |
| a store paused, cut off or emptied | 200 ms | 51–184 ms; **up to 1.8 s** in one run | | |
| a store's disk slow, or without a free byte | | | 0.3–0.4 s | 0.4–0.6 s |
| a meta node killed, paused or cut off | 3 s | 1.3–1.6 s | 1.2–1.5 s, also for two of five | 1.1–1.6 s |
| two meta nodes of five come back | 3 s | | up to 2.4 s | up to 2.1 s |
| a leader paused, and two other meta disks rolled back in turn | 3 s | | 2.5 s | |
| a leader that cannot hear its peers | 3 s | 1.4–1.9 s | 1.5 s | 1.6 s |
| a minority of clocks five hours wrong, and a meta node down | 3 s | | 1.3–1.9 s | 1.1–2.4 s; **once 3.04 s** |
| a rack lost, seen through the other racks' gateways | 3 s | | 1.1–2.0 s | 1.3–2.5 s |
| a gateway paused or cut off, or lost with its rack | | the client's own timeout | the same | the same |
| everything down | | the outage, plus under 1 s | the outage, plus 2–3 s | the same |
| no majority of sound meta nodes, or of clocks | | until there is one | the same, plus 2–3 s | the same |
| all stores full | | | until there is room | the same |

**The aim for a store was missed on the 25 machines,** but those runs cannot tell by how much. Their meta nodes used up
to 99 % of their two cores, and even between the faults one append in a hundred took over 0.11 s (0.16 s in the run
before). In two earlier runs under a lighter load, a store's failure cost 0.12–0.21 s and 0.4–0.9 s. Avoiding a store
takes one commit, to record a new slab. In all but the last run it could take several
([since fixed](detours.md)).

**Failover is now quicker than the table shows,** because the runs predate the present
[failure detector](failover.md). A meta node that is killed now pauses writes for 0.1 to 0.3 s, and one that
freezes or is cut off for under a second (`TestAFrozenLeaderPausesWritesForLessThanASecond`). If that node had already
stalled in the ten seconds before, the others wait longer for it, up to 1.5 s. A leader that cannot hear its peers also
costs 1.5 s (`TestALeaderThatFallsSilentPausesWritesBriefly`).

The runs also predate [the panel](../docs/guarantees.md#the-panel). A member that falls silent delays one round of requests by 10 ms, and a rack by up to 50 ms.

## A backup before the change feed

One that found no change in 200,000 files checked 49,000 to 66,000 a second.
`scripts/backup-bench.sh follow` ran twice, for 55 s of 50,000 appends a second to 100,000 files, with `UP_FLAGS='--meta 5 --replicas 5 --shards 64 --gateways 4'`. The longest lag was 42 and 57 s.
The backup sent 0.20 bytes for each byte of text that it read, of which its indexes were 0.006. **That load is not settled,** and the backup makes it worse: the appends' p99 was 102 ms
in one run of 40 s without it, and 334 and 864 ms with it, when 0.14 and 0.21 % of them failed.

## Shortly before 9bb0ce35

Runs of 9bb0ce35 replaced these figures. They were made on other machines, so a difference may show the machine as much as the code.
Batches, the production shape's median, the medians and CPU at 50,000 a second, restores into a folder and searches of 20 GB came out worse in the new runs. The cause was not looked for.

### Appends

The runs at 5,000 a second were of 4455ed40, and those at 50,000 of 3cfb18c7.

| appends a second | | 01c5657 | then | aim |
|---|---|---|---|---|
| 5,000 ¹ | p50, ms | 10.7, 9.4, 10.0 | 6.4, 7.2 | 55 %: **missed** |
| | p99, ms | 19, 14, 15 | 10, 11 | |
| | server CPU an append, µs | 1,224, 1,010, 1,105 | 796, 913 | 55 %: **missed** |
| 5,000, production shape ¹ | p50, ms | 26.9, 25.9, 26.8 | 9.3, 12.2 | 8 ms: **missed** |
| | p99, ms | 43, 39, 41 | 17, 20 | |
| | server CPU an append, µs | 1,687, 1,542, 1,649 | **1,832, 1,724** | |
| 50,000 | p50, ms | 938 ², 18.9, 17.9 | 14.0, 12.7, 12.9 | half: **missed** |
| | p99, ms | 8,225 ², 40, 37 | 27, 24, 24 | |
| | server CPU an append, µs | 313 ², 252, 246 | 195, 184, 185 | half: **missed** |

¹ The output of a third run of the newer code was lost. ² The host withheld five cores from this run, and 15 % of its appends failed.

| `scripts/bench.sh appends --quick`, once each | aim | p50, ms | p99, ms |
|---|---|---|---|
| `--rate 35000 --duration 60s`, in the production shape with `DRIVER_CORES=6` | 80,000, settled | 23 | **55** |
| `--rate 150000 --batch 256 --duration 20s` | 300,000, with a p99 of 50 ms | 30 | **244** |
| `--rate 15000 --size long --pulse 1s --connections 1000 --duration 50s`, which is 150 MB/s in bursts | settled | 24 | **156** |

Of two surges of 10 s, from 72,000 and 62,000 a second, 138 and 188 % of the rate got through. Their 429s had a p99 of 76 and 406 ms, and all was normal after 1 s.

### Ingest

In one run of 25 s, a million NDJSON records a second had a median of 20 ms and a p99 of 41, at 31 MB a CPU second. None failed. [The other protocols](ingest-speed.md#the-pace-and-all-protocols-on-32-cores) had a p99 of 56 to 108 ms at 500,000.

### Backups

`scripts/backup-bench.sh large`, `small` and `follow`, on 32 cores of an AMD EPYC with one disk for the clusters and the backup. Each range is that of three runs.

| | one file of 2 GiB, MB/s | 200,000 files of 1 KiB, files a second |
|---|---|---|
| `quarry put` | 381 to 541 | |
| the first backup | 584 to 840 | 18,000 to 23,000 |
| verifying | 2,400 to 3,400 | 86,000 to 123,000 |
| a restore into a new cluster | 228 to 381 | 44,000 to 60,000 |
| a restore into a folder, with an fsync for each file | 242 to 403 | 7,500 (two runs; the third was stopped) |

The large restore ran at 42, 57 and 100 % of its put's speed, on a disk that had just taken 8 GiB. With all data in memory, on three cores, it ran at 82 and 87 %.

The table predates [the change feed](change-feed.md#speed). With it, a backup that finds no change in 200,000 files takes 0.7 s on three busy cores.

### Searches

These figures are for one gateway and 20 GB of repacked logs, with the stores' folders in memory. The cluster had 22 virtual cores of an AMD EPYC, and so had `rg -z`, on the same text in `.zst` files.
Each is the median of three runs, with their range.

| pattern | Quarry, GB/s | `rg -z`, GB/s |
|---|---|---|
| a rare literal | 7.8 (7.6 to 7.9); the aim is 8 | 5.8 (5.0 to 6.3) |
| `(?i)error\|timeout` | 4.7 (4.6 to 4.7) | 3.7 (3.1 to 4.1) |

Beside 25,000 appends a second, for 15 s on a real disk, searches ran at 1.0 GB/s and the appends had a p99 of 29 to 43 ms.

## Appends as released in 87df9c45

These stood until [the paths were rebuilt](rebuilding-the-paths.md).

**50,000 appends a second settle for five minutes. 60,000 settled in only one run of three, and neither did for fifteen minutes. The aim of 120,000 is missed.**

    DRIVER_CORES=8 scripts/bench.sh appends --rate 50000 --duration 5m

| appends a second; machine | 50,000; A | 60,000; A | 60,000; B |
|---|---|---|---|
| verdict | settled | settled | **not settled** |
| append p50, ms | 13.6 | 14.7 | 15.1 |
| append p99, ms | 34 | 38 | **105** |
| the slowest append, ms | 901 | 799 | 885 |
| a read's first byte, p99, ms | 18 | 19 | 35 |
| failed requests | none | none | none |
| server CPU an append, repacking included, µs | 241 | 226 | 233 |
| peak memory of all nodes, GB | 5.3 | 5.4 | 5.6 |
| core-seconds that the host withheld | 5 | 5 | 17 |

With `--duration 15m`, once each on a third machine, the p99 was **57 ms** at 50,000 and **1,188 ms** at 60,000. No request failed, and repacking kept up. [Its disk stalled](minutes-of-appends.md#fifteen-minutes) several times in each run.

Two more runs on B, at 60,000 and 70,000, were stopped after three minutes, as several stretches of ten seconds had had a p99 over 100 ms. [A slightly earlier build](what-bounds-the-rate.md#five-minutes) settled at 50,000 in three runs of three.
Above that rate the cluster keeps up, but on some machines [the disk stalls about every 35 s](minutes-of-appends.md#five-minutes), which spoils the p99.

These loads **all miss their aims.** Each ran once, with `--quick`:

| `scripts/bench.sh appends` | aim | p50, ms | p99, ms |
|---|---|---|---|
| `--rate 35000 --duration 60s`, in the production shape with `DRIVER_CORES=6` | 80,000, settled | 24 | **51** |
| `--rate 150000 --batch 256 --duration 20s` | 300,000, with a p99 of 50 ms | 49 | **1,483** |
| `--rate 15000 --size long --pulse 1s --connections 1000 --duration 50s`, which is 150 MB/s in bursts | settled | 18 | **72** |

No append failed. The batches fell behind, so that 139,000 a second got through. A time limit ended the first run while it verified its files, after the load.

In [three more runs of those batches](minutes-of-appends.md#batches), the p99 was 3,867, 3,277 and 373 ms, and up to 8 % were refused.

## 01c5657 and 87df9c45 at 50,000 a second

Three alternating runs of 45 s, with `--quick`. The host withheld 93, 21 and 3 core-seconds from the first, and 99, 41 and 2 from the second. 763 appends failed in the first run of 01c5657.

| | 01c5657 | 87df9c45 |
|---|---|---|
| p50, ms | 22.1, 21.1, 18.9 | 16.1, 15.6, 13.6 |
| p99, ms | 469, 53, 39 | 50.2, 30, 25 |
| server CPU an append, µs | 269, 266, 257 | 217, 213, 197 |

## Against the aims, at 2c46a21f

The manual had these until it was cut to the present figures. "The last release" is 87df9c45, and a figure that names no commit is of that or of a build before it.

### Settled appends a second

**90,000 appends a second settle for five minutes, and the aim of 150,000 is missed.** A rate counts only if three runs of three settle. No run has lasted 15 minutes.
The two builds ran alternately on one machine, both with the newer driver.

    scripts/bench.sh appends --rate 90000 --duration 5m

| | the last release, 87df9c45 | c090a2f0 | aim |
|---|---|---|---|
| appends a second; minutes | 50,000; 2 | **90,000;** 5 | 150,000: **missed** |
| verdict | settled twice of three | settled three times | |
| append p50, ms | 13.7, 14.6, 14.0 | 13.9, 13.8, 14.3 | |
| append p99, ms | 27, 27, **91** | 37, 32, 31 | 50 |
| a read's first byte, p99, ms | 15, 15, 46 | 33, 26, 26 | 250 |
| failed requests | none | none | |
| server CPU an append, repacking included, µs | 268, 274, 250 | 153, 152, 156 | 100: **missed** |
| written to disk for an append, kB | 6.4, 6.3, 6.2 | 3.0, 3.0, 3.0 | 2.2: **missed** |
| bytes repacked for each byte written | 1.4 | 1.07 | |
| peak memory of all nodes, GB | 5.0, 5.1, 5.2 | 9.1, 9.3, 9.2 | |
| cores that the host withheld, on average | 0.01, 0.03, 0.01 | 0.01, 0.01, 0.02 | |

A higher rate makes an append cheaper by itself, so the costs are not like for like. The old build's miss came with slow fsyncs.
One run at 100,000 had a p99 of 75 ms, as the leader pauses for 100 to 250 ms about once a minute. [The journal](where-the-time-goes.md) has every run, and where the time goes.

These loads each ran once on 57c250a8, with `--quick`, so none counts as settled:

| `scripts/bench.sh appends` | aim | p50, ms | p99, ms |
|---|---|---|---|
| `--rate 75000 --duration 60s`, with `UP_FLAGS=--https` | 80 % of the plain rate | 13 | 24 |
| `--rate 80000 --duration 60s`, in the production shape but with 16 shards, and `DRIVER_CORES=7` | 100,000, which was not tried | 16 | 30 |
| `--rate 300000 --batch 256 --duration 40s` | 400,000, with a p99 of 50 ms: **missed** | 75 | **1,589** |
| `--rate 25000 --size long --pulse 1s --connections 1000 --duration 40s`, which is 250 MB/s in bursts | settled: **missed** | 73 | **158** |

The batches overload the cluster. 229,000 appends a second got through and 23 % failed, and **so did 36 % of the reads,** whose first byte took 15 s at p99. The long records mostly waited for one of their connections.

### The wait and the cost of an append

An append waits for two rounds of fsyncs.

    scripts/bench.sh appends --rate 5000 --duration 10s --quick    # also in the production shape
    scripts/bench.sh appends --rate 50000 --duration 50s --quick

| appends a second | | 01c5657 | the last release | aim; ratio of the medians |
|---|---|---|---|---|
| 5,000 | p50, ms | 10.3, 10.4, 10.8 | 6.3, 6.8, 6.4 | 55 %; 62 %: **missed** |
| | p99, ms | 15, 16, 16 | 10, 11, 10 | |
| | server CPU an append, µs | 1,087, 1,145, 1,159 | 791, 832, 803 | 55 %; 70 %: **missed** |
| 5,000, production shape | p50, ms | 26.2, 26.8, 26.6 | 13.6, 12.8, 12.2 | 8 ms: **missed** |
| | p99, ms | 40, 42, 41 | 22, 21, 19 | |
| | server CPU an append, µs | 1,578, 1,587, 1,618 | **1,681, 1,648, 1,621** | |

At 50,000 a second, for 50 s, the last release and 57c250a8 ran alternately. A third pair is left out, as the host withheld four cores from the last release.

| | the last release | 57c250a8 | aim; ratio |
|---|---|---|---|
| p50, ms | 14.1, 13.6 | 12.7, 13.1 | 60 %; 93 %: **missed** |
| p99, ms | 29, 26 | 21, 21 | |
| server CPU an append, µs | 219, 212 | 133, 138 | 60 %; 63 %: **missed** |

[The baseline](baseline.md), 68a59f3, ran once at 5,000 a second, first on a fresh machine. It had a median of 6.1 ms, a p99 of 239 ms and 1,553 µs an append.
The last release then had 6.9 ms, 15 ms and 891 µs, so **its median is longer than the baseline's.**

### Failures and surges

    scripts/failover.sh KILL --rate 15000    # or STOP
    scripts/bench.sh appends --rate 50000 --duration 80s --surge 1m --quick    # with DRIVER_CORES=8

| | aim | measured |
|---|---|---|
| the leading meta node is killed, at 15,000 a second: writes pause for | 300 ms | 127 ms, and none failed |
| it is frozen for 10 s, at 25,000 a second | 1 s | 852 ms, and none failed |
| it is restarted, at 70,000 a second in batches: it has caught up after | 5 s | 4.0 s |
| a surge from 50,000 to 100,000 a second, for a minute: what gets through | 90 % of 50,000 | 199 %, with a p99 of 270 ms |
| the p99 of the 429s that the rest gets | 50 ms | 639 ms: **missed** |
| all is normal again after | 5 s | under 1 s |

The first three [ran once each](the-meta-nodes-cost.md#a-leader-that-fails), on 14 cores of a busy Xeon. Beside a slow disk, a kill at 25,000 a second took 471 ms.
**The surge is of an earlier build.** Only 0.5 % of it was refused, so it shows little of a deeper overload. [The journal](surges.md#the-second-shedder) has deeper ones, on a few cores.

### Ingest

    scripts/bench.sh ingest --rate 1000000 --duration 5m
    scripts/bench.sh ingest --rate 500000 --duration 20s --protocol otlp    # or loki, or bulk

A request has 500 records of 300 bytes. **A million records a second got through for five minutes, but missed the p99 of a settled rate.** No record failed, and repacking kept up.

| | records a second | for | p50, ms | p99, ms | MB for each CPU second of all roles |
|---|---|---|---|---|---|
| NDJSON | 1,000,000 | 5 minutes | 22 | 58: **misses** 50 | 29: **misses** 60 |
| OTLP | 500,000 | 20 s | 19 | 38 | 20 |
| Loki's push | 500,000 | 20 s | 21 | 37 | 20 |
| the bulk API | 500,000 | 20 s | 17 | 32 | 22 |

In the long run, the worst ten seconds had a p99 of 319 ms. The probe's slowest fsync took 244 ms, and the driver itself was 12 ms late at p99. The short runs cannot show that their rate settles.

### Finding logs


`TMPDIR=/dev/shm UP_FLAGS='--store 7' scripts/bench.sh period` reads 200 single minutes out of a cold log of 10 GB. The first byte came after 4.8 ms at the median and 11.3 at worst, against an aim of 20.
A read fetched 0.7 MB beyond its compressed answer on average, and the aim is at most 2 MiB. That is one run of **an earlier build,** on three cores of a busy machine, with the data in memory.

### Beside JetStream and Ceph

    compare/run.sh -measure 1s quarry jetstream

These runs are of **an earlier build.** Each load lasts only a second, so the highest rate is far above what settles. [compare/README.md](../compare/README.md) tells how the systems are set up and where their promises differ.

| appends of 1 KiB | Quarry | JetStream | aim, as a multiple of JetStream's |
|---|---|---|---|
| one writer: median, ms | 2.66, 2.12, 2.10 | 1.69, 1.55, 1.32 | 1.4: **missed** in two runs |
| 1,000 a second: median, ms | 4.37, 3.48, 3.35 | 2.30, 2.11, 1.85 | 1.4: **missed** |
| the highest rate with a p99 under 50 ms | 87,300, 123,700, 122,600 | 10,900, 12,800, 20,000 | 12: **missed** |
| one file in order, 64 in flight: records a second | 13,100, 18,200, 17,000 | 14,000, 14,500, 17,000 | 2: **missed** |

Quarry takes six to ten times JetStream's rate, and **is slower under a light load,** where JetStream waits for only one round of fsyncs.
Ceph was last compared [with a still earlier one](#beside-jetstream-and-ceph). Its highest rate was then about JetStream's.

### The mount

    go test -tags tools ./test/mount -run '^$' -bench .

These are three runs each. The first three rows are of 87df9c45, on an idle machine of 32 cores. The last two are on four cores of a busy one. The cluster and the mount shared them.

| | the mount | curl | aim |
|---|---|---|---|
| writing 512 MiB with `dd`, MB/s | 308, 308, 336 | 449, 431, 424 | 70 %: met in two runs |
| the same with `cp` | 351, 354, 381 | | met |
| reading it, MB/s | 977, 933, 949 | 960, 868, 976 | 70 %: met |
| appends of 100 bytes a second | 35,300, 35,000, 36,900 | | 20,000: met |
| `ls -l` of 10,000 files, s | 0.24, 0.26, 0.25 | | 1: met |

### Syncing a folder

`DRIVER=compare/sync.py scripts/bench.sh quarry`, or `rclone`, syncs 100,000 files of up to 8 KiB and four large ones, on ext4. rclone 1.60 has 64 transfers, `--fast-list` and `--checksum`.
The figures are in seconds, up; down. The first two columns are **one run each of an earlier build,** which did not read files back, on four cores of a busy machine that also ran the cluster, with large files of 48 MiB. The last is the median of three on 32 cores, with 256 MiB.

| | rclone | `quarry sync` | on 32 cores |
|---|---|---|---|
| small files, new | 102; 62 | 13; 41 | 8.5; 15.2 |
| unchanged | 18; 14 | 1.8; 1.7 | 1.1; 1.1 |
| 1 % have grown by 1 KiB | 19; 20 | 3.7; 3.4 | 1.3; 1.3 |
| large files, new | 2.8; 1.1 | 1.8; 0.8 | 2.1; 1.3 |
| each has grown by 1 KiB | 1.6; 0.9 | 0.09; 0.05 | 0.18; 0.04 |

A first download of small files misses the aim of twice rclone's speed. It takes a request for each file, and unlike rclone's it is durable.

### Backup and restore

`scripts/backup-bench.sh large` and `small` ran once each, with one disk for the clusters and the backup. The restores are of **an earlier build,** which did not read files back.

| | one file of 2 GiB, MB/s | 200,000 files of 1 KiB, files a second |
|---|---|---|
| `quarry put` | 437 | |
| the first backup | 676 | 26,900 |
| verifying | 2,872 | 100,500 |
| a restore into a new cluster | 240, or 55 % of the put: **misses** 70 % | 46,200: meets 20,000 |
| a restore into a folder, with an fsync for each file | 188 | 4,300 |

A backup that finds no change in the 200,000 files takes 0.8 s.

`SECONDS_OF_LOAD=55 scripts/backup-bench.sh follow` backs up beside 50,000 appends a second. In three runs of **an earlier build** the longest lag was 26 s, and it sent 0.20 bytes for each byte of text.
No append failed, and their p99 was **80**, 29 and 27 ms.

### Loads without a present figure

These were last timed [on earlier builds](earlier-figures.md). Run `make build` first. Each ends in a verdict, and `--target` adds a bound on any figure of the report.

    scripts/bench.sh appends --rate 60000 --duration 45m --target 'memory_growth_after_20_min_percent<=5'
    scripts/bench.sh media --rate 55MB --writers 500 --size 16MiB --min-piece 32KiB --max-piece 512KiB   # needs about 45 GB of disk
    scripts/bench.sh large                                         # and read, follow, churn, expiry, idle
    scripts/bench.sh writer --in-flight 64                         # with or without --separate
    scripts/bench.sh hotfile --size 0 --rate 0 --piece mixed --duration 10s
    scripts/bench.sh hotfile --size 4GB --rate 50 --patience 2m
    scripts/bench.sh repack --files 25000 --writers 1024           # needs about 45 GB of disk
    scripts/bench.sh attacks                                       # needs 20,000 file descriptors
    UP_FLAGS='--store 9' scripts/bench.sh cold --store-down 2m

### Searches without an index, and with one

| on 6.3 GB in 60 files, with four cores for the whole cluster | ms | MB read |
|---|--:|--:|
| a trace id of 32 characters, without `-w` | 43 | 0.5 |
| a span id of 16 | 100 to 210, and up to 1,100 | 140 to 380 |
| a field's value that 25 lines have | 100 | 55 |
| a service's newest 100 errors | 27 | 12 |
| the errors of a minute that was shipped late | 60 | 22 |
| a pattern that the index cannot serve | 3,800 | 6,300 |

These are medians from `TMPDIR=/dev/shm scripts/bench.sh index --size 6.2GB` on a busy Xeon. The index added 21 % to the stored bytes, and up to 13 % to the CPU that all roles spent on the ingest.

Without an index, a search reads all the text that you name. These are MB of repacked text for each CPU second of a gateway,
in **an earlier build** on two cores of a busy Xeon ([measurements](search.md)). `quarry bench search` measures your cluster.

| pattern | Quarry | `rg -z` on local files |
|---|---|---|
| a rare literal | 430 | 390 |
| `(?i)error\|timeout`, in one line of eight | 240 | 260 |
| `\d{5}\s\w+=\d$`, which has no useful literal | 210 | 170 |

- A pattern with a long counted gap, such as `a.{30}b`, has no small DFA. The lines that have its literal are then matched at about 25 MB a second, or less.
- Each file costs a lookup and a read, about 0.4 ms of CPU in all roles. So prefer few large files.
- A compressed file gets only one core, and a cursor in it is reached by decoding from its start. Several are decoded at once only if their names or types show the compression.
- Envelopes are decoded only where the pattern's literal stands in them, in some spelling. That costs a search for a rare one a tenth more. A pattern without a literal decodes them all, at under half the speed.
- Searches yield to appends. While a gateway takes small writes, a key's searches leave 30 % of its cores free, and are throttled like other long reads.
  Beside 2,500 a second they also match at half speed. Appends still get slower, most of all on a machine of few cores.
- Keys share the gateway's searches, their memory and their cores.

The next figures are for one gateway and 20 GB of repacked logs, with the stores' folders in memory. The cluster had 22 virtual cores of an AMD EPYC, and so had `rg -z`, on such text in `.zst` files.
Each is a median of three. Quarry's are of the present code, in one run, which a time limit ended after its searches. **`rg -z` was timed earlier, on another such machine,** where [an earlier build](#searches) reached 7.8 and 4.7.

| pattern | Quarry, GB/s | its slowest search | aim | `rg -z`, GB/s |
|---|---|---|---|---|
| a rare literal | 7.0 | 6.6 | 8: **missed** | 5.8 (5.0 to 6.3) |
| `(?i)error\|timeout` | 4.4 | 4.3 | 2: met | 3.7 (3.1 to 4.1) |

Beside 25,000 appends a second on a real disk, searches ran at 1.1 GB/s and the appends had a p99 of 18 ms. That is one run of 15 s, too short to show that they settle.

    TMPDIR=/dev/shm scripts/bench.sh search --files 40 --size 500MB --copy FOLDER
    scripts/bench.sh search --rate 25000 --duration 15s

### SSDs beside hard disks

Nine stores in three racks, with repacking under way. No real hard disk has been measured.

| p99 of appends | nine SSDs | three SSDs and six hard disks |
|---|--:|--:|
| simulated disks of 100 operations a second; 100 appends a second, with uploads and reads | 8.0 ms | 8.0 ms |
| real processes; 300 appends a second for 60 s; three alternating runs | 17.4, 19.6, 10.9 ms | 11.2, 13.4, 6.6 ms |

The first is `go test -v -run TestAFewSSDs ./internal/storage/placement`. The second is `quarry bench appends --quick --rate 300 --files 300 --duration 60s`
on three cores of a busy machine, with all folders in memory. `strace` delayed each fsync and read of the six stores by 10 ms. Without their class, the p99 was 61 ms.

## Runs after 2c46a21f

Every run is listed. Virtual machine, 32 vCPUs (AMD EPYC), one disk. Times in ms. CPU is µs an append in gateway, meta nodes, stores, repacker. Disk is kB an append.
Stolen is cores on average; over 1 is void. Both builds have the newer driver, on ten cores unless said. `--quick` runs give **no verdict of settled**. No answer was wrong and no request failed unless said.

### Machine 1: 87df9c45 and 2c46a21f alternately, one run each, all `--quick`

Warm-up (2c46a21f, 90,000 for 20 s): p50 18.6, p99 198, stolen 0.21.

    UP_FLAGS='--meta 5 --replicas 5 --gateways 4 --shards N' scripts/bench.sh appends --quick --rate R --duration D    # DRIVER_CORES=7 above 5,000

| commit | shards | rate; seconds | p50 | p99 | CPU | disk | stolen |
|---|--:|---|--:|--:|---|--:|--:|
| 87df9c45 | 16 | 5,000; 15 | 11.3 | 20 | 376, 953, 443, 18 | 24.9 | 0.03 |
| 87df9c45 | 64 | 5,000; 15 | 12.4 | 21 | 351, 938, 398, 11 | 23.4 | 0.03 |
| 2c46a21f | 16 | 5,000; 15 | 7.6 | 12 | 319, 671, 359, 13 | 18.7 | 0.02 |
| 2c46a21f | 64 | 5,000; 15 | 8.0 | 15 | 330, 747, 373, 6 | 19.7 | 0.04 |
| 87df9c45 | 16 | 50,000; 30 | 27.0 | 381 | 134, 127, 57, 15 | 8.26 | 2.23: void |
| 2c46a21f | 16 | 100,000; 40 | 17.0 | 43 | 64, 65, 24, 12 | 4.18 | 0.06 |
| 2c46a21f | 64 | 80,000; 40 | 18.6 | **60** | 67, 98, 28, 14 | 5.34 | 0.01 |

    scripts/failover.sh KILL --rate R    # or STOP. R is 70 % of each build's settled rate

| commit | rate | the leader is | groups it led | longest pause | back: answers; caught up, s | p99 of the run | stolen |
|---|--:|---|--:|--:|---|--:|--:|
| 87df9c45 | 35,000 | killed | 6 | 141 | 0.3; 0.7 | 23 | 0.01 |
| 2c46a21f | 63,000 | killed | 16 | 186 | 0.5; 1.5 | 28 | 0.00 |
| 2c46a21f | 63,000 | frozen | 16 | 615 | 0.1; 0.8 | 453 | 0.01 |
| 87df9c45 | 35,000 | frozen | 6 | 629 | 0.0; 0.6 | 144 | 0.01 |

Batches: 2c46a21f, `--rate 200000 --batch 256 --duration 30s --quick`: p50 22.3, p99 **451** (45, 123, 473 by ten seconds), first byte p99 1,065, CPU 25, 30, 12, 10, disk 2.51, stolen 0.01. The probe's slowest fsync rose from 13 to 90.

### Machines 2 and 3: one run each, `--quick` but for ingest

28e4f1e3 has checkpoints beside the log and no overdue collections. 31aca78f, cf63fb39 and 2986e84f are trial builds.

| commit | load | p50 | p99 | first byte p99 | CPU | disk | stolen | |
|---|---|--:|--:|--:|---|--:|--:|---|
| 31aca78f | 90,000; 28 s, profiled, the machine's first | 21.8 | 176 | | 67, 55, 22, 13 | | 1.35: void | |
| 31aca78f | 300,000, `--batch 256`; 40 s | 74 | 1,319 | 11,469 | 37, 33, 14, 13 | 2.40 | 0.35 | 211,722 got through; 29 % of appends got 429; 34 % of reads failed |
| 2986e84f | 100,000; 240 s | 14.8 | 31 | | | | 0.04 | |
| 28e4f1e3 | warm-up, 90,000; 12 s | 20.6 | 188 | 126 | 68, 53, 20, 9 | 2.46 | 0.60 | |
| cf63fb39 | 300,000, `--batch 256`; 40 s | 48 | 1,139 | 10,224 | 35, 31, 14, 12 | 2.39 | 0.04 | 210,037 got through; 30 % got 429; 3.7 % of reads failed |
| 28e4f1e3 | 130,000; 100 s | 15.7 | **88** | 42 | 59, 41, 17, 13 | 2.80 | 0.02 | by 10 s: 142 36 29 31 35 36 32 95 191 55 |
| 28e4f1e3 | 150,000, `--batch 256`; 40 s | 17.7 | 37 | 18 | 21, 33, 13, 10 | 2.41 | 0.01 | |
| 28e4f1e3 | `--rate 15000 --size long --pulse 1s --connections 1000`, 154 MB/s; 30 s | 14.0 | 38 | 24 | 103, 69, 46, 63 | 12.8 | 0.00 | |
| 28e4f1e3 | `ingest --rate 1500000`; 30 s | | **226** | 42 | 32 MB a CPU second | | 0.00 | by 10 s: 67 36 264; the probe's slowest fsync 50 |

### Machine 4: trial builds

The p99 of the first second at 100,000 (4 s loads, alternately; stolen): 7d78aa78 248 (1.01: void), 142 (0.04), 143 (0.07), 125 (0.08); ee2f4a91 99 (0.19), 66 (0.07), 68 (0.03), 81 (1.28: void).
ee2f4a91, 300,000 in batches for 40 s: 136,259 got through, 55 % got 429, p50 127, p99 3,162; no read failed, first byte p99 1,556; CPU 74, 43, 21, 14; stolen 0.18.

### Machine 5: a trial build

5a579bb5 (drops receipts early), 100,000 for 570 s: **void**, 8.3 stolen; p50 10,027, 13.3 million appends failed.

### Machine 6: trial builds, `--quick --keep`

| commit | load | p50 | p99 | first byte p99 | CPU | disk | stolen | |
|---|---|--:|--:|--:|---|--:|--:|---|
| 60b56fff | warm-up, 90,000; 6 s | 18.0 | 190 | 136 | 66, 51, 19, 7 | 2.29 | 0.13 | |
| 00392c5c | 200,000, `--batch 256`; 30 s | 29.4 | 631 | 287 | 29, 33, 14, 11 | 2.25 | 0.54 | 0.08 % got 429; no read failed |
| 00392c5c | 300,000, `--batch 256`; 40 s | 62 | 2,474 | 594 | 49, 36, 16, 12 | 2.36 | 2.76: void | 162,231 got through; no read failed |
| 60b56fff | 130,000; 100 s | 2,474 | 7,700 | 132 | 72, 37, 16, 15 | 2.65 | 2.72: void | 122,616 got through |

### Machine 7: the baseline, and JetStream

`DRIVER_CORES=8 scripts/bench.sh appends --rate 5000 --duration 10s --quick`, alternately, each with its own driver:

| commit | p50 | p99 | CPU | stolen |
|---|---|---|---|---|
| 68a59f3 | 6.0, 5.6, 5.4 | 12, 11, 10 | 1,612, 1,604, 1,609 | 0.11, 0.04, 0.01 |
| f41e6ba3 | 6.7, 6.6, 6.8 | 15, 11, 11 | 635, 602, 635 | 0.00, 0.00, 0.01 |

So the median is **still longer than the baseline's.**

`compare/run.sh -measure 10s quarry jetstream`, f41e6ba3, one run, stolen 0.01. 87df9c45 was not run beside it.

| | Quarry | JetStream | ratio; aim |
|---|--:|--:|---|
| one writer: p50 / p99 | 2.62 / 3.9 | 1.50 / 2.2 | 1.7; 1.2: **missed** |
| 1,000 a second: p50 / p99 | 3.64 / 6.0 | 2.24 / 3.5 | 1.6; 1.2: **missed** |
| highest rate with p99 under 50 | 73,300 | 11,900 | 6.2; 12: **missed** |
| servers' / driver's cores there | 10.0 / 4.3 | 7.2 / 1.5 | |
| one file in order, 64 in flight | 15,100 | 12,700 | |
| joined by the writer | 15,900 | 26,500 | |
| idle: cores; MiB | 0.07; 279 | 0.05; 51 | |

80,000 failed both of its tries, and 56,569 and 73,360 their first. That is below what `bench appends` settles; the cause was not looked for.

### Machine 8: f2bc3446, looking for the rate, `--quick --keep`

| rate; seconds | p50 | p99 | first byte p99 | CPU | disk | stolen | p99 by 10 s |
|---|--:|--:|--:|---|--:|--:|---|
| warm-up, 90,000; 6 | 15.9 | 203 | 117 | 62, 48, 17, 7 | 2.28 | 0.06 | |
| 130,000; 100 | 18.2 | **104** | 57 | 59, 41, 19, 14 | 2.79 | 0.09 | 78 90 43 41 42 56 53 93 161 70 |
| 150,000; 30 | 24.8 | **98** | 67 | 60, 34, 14, 11 | 2.58 | 0.18 | 110 75 93 |

Both rates got through whole. Ten of the twelve worst stalls at 130,000 came with a collection in a meta node.
