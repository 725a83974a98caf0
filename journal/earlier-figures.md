# Earlier figures

These were the figures of [the performance page](../docs/performance.md) until b6c3093 was measured. They come from virtual machines with 32 vCPUs and one disk, of which the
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
