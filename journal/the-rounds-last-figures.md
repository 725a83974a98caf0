# The last figures of the rebuilt paths

Did the fixes to the leader's pauses raise the settled rate? **No: 100,000 and 110,000 a second each missed on f2bc3446, and the aim of 150,000 is missed.** The rate stays at the 90,000 [that c090a2f0 settled three times](where-the-time-goes.md#beside-the-last-release).
What they did give is length: 90,000 settled for 13 minutes, in one run, with a p99 of 27 ms.

Every run is here. The machines are virtual, with 32 vCPUs of an AMD EPYC and one disk. Times are in ms. *CPU* is µs an append in the gateway, the meta nodes, the stores and the repacker, and *disk* is kB an append.
*Stolen* is the cores that the host withheld, on average, and over one makes a run **void**. No answer was wrong, and no request failed unless that is said. Both builds had the newer driver, on ten cores unless that is said.

## Full runs

    DRIVER=path/to/newer/quarry scripts/bench.sh appends --rate 90000 --duration 13m

They ran in this order, each machine after a warm-up of 12 s. Three pairs were planned. The rate was lowered after each miss, and a machine was given up after a void run, as one was after its warm-up.

| machine | commit | rate; minutes | verdict | p50 | p99 | first byte, p99 | CPU | disk | peak GB | stolen |
|---|---|---|---|--:|--:|--:|---|--:|--:|--:|
| A | 87df9c45 | 50,000; 2 | **missed** | 15.5 | 145 | 64 | 102, 99, 43, 22 | 6.23 | 5.2 | 0.42 |
| A | f2bc3446 | 110,000; 5 | **missed** | 17.4 | 2,097 | 132 | 63, 48, 20, 17 | 2.93 | 11.3 | 0.32 |
| B | 87df9c45 | 50,000; 2 | settled | 14.2 | 29 | 15 | 96, 104, 45, 22 | 6.25 | 5.0 | 0.01 |
| B | f2bc3446 | 100,000; 5 | **missed** | 14.7 | 56 | 35 | 62, 51, 21, 16 | 2.97 | 10.7 | 0.02 |
| B | 87df9c45 | 50,000; 2 | settled | 13.2 | 28 | 14 | 89, 94, 38, 20 | 6.32 | 5.1 | 0.01 |
| B | f2bc3446 | 90,000; 5 | void; 4 % of the appends failed | 16.0 | 1,884 | 182 | 71, 57, 23, 18 | 2.96 | 11.0 | 2.12 |
| C | f2bc3446 | 90,000; 13 | **settled** | 13.5 | 27 | 22 | 60, 52, 21, 16 | 2.96 | 11.2 | 0.01 |

The three misses are by the p99 of appends alone. The peak of memory is 2 GB above c090a2f0's at the same rate. The p99 of each ten seconds:

    110,000  37 47 26 36 35 35 29 158 169 36 57 59 44 41 46 35 69 45 32 35 40 34 140 1090 2441 1868 37 46 56 29
    100,000  37 28 28 26 26 27 27 47 142 40 89 27 34 30 35 35 40 34 37 32 37 31 25 27 38 27 27 34 26 30
     90,000  27 30 28 29 31 27 28 32 27 27 28 30 29 73 29 26 24 26 27 24 33 24 23 25 26 25 23 24 23 24
             25 23 26 24 24 26 25 26 23 25 24 23 28 25 24 24 24 28 24 25 26 27 25 136 60 25 38 28 24 27
             25 28 23 24 28 24 31 28 29 26 22 28 28 27 24 28 24 28

The meta nodes' resident memory in the long run, in GB, is nearly level from the sixth minute. The aim was an hour, which was not run.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| the leader | 2.00 | 2.38 | 2.66 | 2.78 | 2.79 | 2.86 | 2.84 | 2.85 | 2.97 | 2.95 | 2.97 | 3.06 | 3.05 |
| one follower | 1.45 | 1.77 | 2.30 | 2.45 | 2.44 | 2.62 | 2.62 | 2.58 | 2.64 | 2.59 | 2.51 | 2.70 | 2.66 |
| the other | 1.39 | 2.02 | 2.40 | 2.55 | 2.60 | 2.73 | 2.70 | 2.61 | 2.73 | 2.67 | 2.64 | 2.68 | 2.79 |

## Where the time goes

This is the run of 13 minutes, with 70 million appends. The limits are [counted as before](where-the-time-goes.md#the-main-job-at-full-size). It is one machine, and not the target's size.

| | measured | the limit | how that was counted |
|---|--:|--:|---|
| the typical append | 13.5 | about 2.4 | two fsyncs in turn, of the probe's 0.93 each, and an estimated 0.5 for six hops |
| servers' CPU an append, µs | 149 | about 47 | bare programs, and an estimate for the stores |
| appends a second | 90,000 | 270,000 | the driver's ten cores at 37 µs |

| phase | mean | typical | slowest 1 % | the slowest 1 % at 100,000 |
|---|--:|--:|--:|--:|
| **the append** | **14.2** | **13.5** | **27.1** | **56.3** |
| the driver: no connection free; late | 0.0; 1.0 | | | |
| sockets, and waiting to be read, both ways | 2.0 | | | |
| gathering a batch | 1.7 | 1.7 | 4.7 | 6.3 |
| staging | 3.3 | 2.8 | 9.6 | 17.1 |
| … one store's write and fsync | 1.5 | 1.2 | 6.7 | 10.0 |
| a place for the commit | 0.0 | | 0.5 | 0.5 |
| the commit | 5.3 | 4.8 | 14.2 | 25.3 |
| … waiting for a round | 0.4 | 0.3 | 4.6 | 6.6 |
| … logs and applying | 3.2 | 2.9 | 8.4 | 18.0 |
| … of which applying | 0.9 | 0.8 | 4.6 | 4.9 |
| … witnesses, after that | 0.5 | 0.3 | 5.1 | 6.3 |
| … the call, and its slowest shard | 1.2 | | | |
| the answer, and the rest in the gateway | 0.9 | | | |

| node | cores computing | of which collecting | a goroutine's wait for a thread | fsync | written, MB/s |
|---|--:|--:|--:|--:|--:|
| gateway | 5.4 | 0.01 | 0.03 | | |
| the leader; a follower | 2.6; 1.0 | 0.04; 0.02 | 0.03; 0.02 | 0.74; 0.85 | 8 each, to the log |
| one of four stores | 0.4 to 0.5 | 0.01 | 0.02 | 1.2 to 1.3 | 32 to 40 |
| repacker | 1.5 | 0.03 | 0.04 | | |
| driver | 3.3 | 0.01 | 0.11 | | |
| the machine | 15 of 32 | | | | 264, and 85 discarded |

Half the machine idles, and an append mostly waits: about 2 for fsyncs, 1.7 for its batch, and the rest for hand-overs and for the others in its batch. Sending goes over loopback, and counts as computing.

**Why the last were last.** There were 11 stalls, each of one second.

| seconds | their p99 | what the report showed |
|---|--:|---|
| 535, 545, 540, 514 | 182, 96, 67, 50 | the disk wrote 376 to 749 MB/s, where 245 is usual, and in the first three a store's fsync took 2 to 4 |
| 139, 679 | 110, 77 | applying was slow, with 4,000 to 8,000 page faults a second in the meta nodes |
| 0 | 54 | the stores' first page faults |
| 124, 115, 560, 772 | 51 to 61 | little or nothing |

## What stands in the way

1. **Spells of slow fsyncs.** At 100,000 the only stalls over 72 ms were 7 s and 2 s in which the fsyncs of stores and meta nodes took 5 to 9, where 0.8 to 1.5 is usual. Nine seconds are 3 % of the run.
   At 110,000 the stores' took 4 to 5 for 28 s, and the load fell 2 s behind. The disk's own writes were not listed as unusual at 100,000, so another tenant is likely, but that is not shown.
2. **The leader's collections,** at 130,000: most of the worst stalls came with one.
3. **The gateway's 60 µs,** which did not move. At 130,000, 2.7 stolen cores are enough to fall behind for good.

*Wrong guess:* that 110,000 would settle, because a trial build had a p99 of 31 over four minutes at 100,000.

## Other loads

Each ran once. All but ingest were `--quick`, so **none counts as settled.** 2c46a21f is from before the fixes to the leader's pauses, and 28e4f1e3 has the first two of them.

| commit | load | seconds | p50 | p99 | CPU | disk | stolen |
|---|---|--:|--:|--:|---|--:|--:|
| 28e4f1e3 | 130,000 | 100 | 15.7 | **88** | 59, 41, 17, 13 | 2.80 | 0.02 |
| f2bc3446 | 130,000 | 100 | 18.2 | **104** | 59, 41, 19, 14 | 2.79 | 0.09 |
| f2bc3446 | 150,000, all of which got through | 30 | 24.8 | **98** | 60, 34, 14, 11 | 2.58 | 0.18 |
| 28e4f1e3 | 150,000, `--batch 256` | 40 | 17.7 | 37 | 21, 33, 13, 10 | 2.41 | 0.01 |
| 2c46a21f | 200,000, `--batch 256` | 30 | 22.3 | **451** | 25, 30, 12, 10 | 2.51 | 0.01 |
| 28e4f1e3 | 15,000, `--size long --pulse 1s --connections 1000`: 154 MB/s | 30 | 14.0 | 38 | 103, 69, 46, 63 | 12.8 | 0.00 |
| 28e4f1e3 | `ingest --rate 1500000`: 32 MB for each CPU second | 30 | | **226** | | | 0.00 |

The aims of 400,000 in batches, 250 MB/s of long records, and 1.5 million records at 45 MB are **missed**.

### At 50,000, over HTTPS, and the other ways in

These ran once each on one machine, with `--quick`. 87df9c45 has no `up --https`, so only the first load has a partner.

| commit | load | seconds | p50 | p99 | CPU | disk | stolen |
|---|---|--:|--:|--:|---|--:|--:|
| 87df9c45 | 50,000 | 30 | 16.1 | 44 | 99, 80, 43, 14 | 5.64 | 0.33 |
| f2bc3446 | 50,000 | 30 | 13.4 | 22 | 56, 51, 21, 11 | 2.78 | 0.01 |
| f2bc3446 | 90,000, with `UP_FLAGS=--https` | 60 | 14.0 | **56** | 65, 44, 21, 13 | 2.77 | 0.01 |

At 50,000 the CPU is 59 % of the old build's, and the median 83 %, where the aims were 60 %. The old build had the busier host, which flatters both.

| `scripts/ways-in.sh`, f2bc3446, nothing stolen | seconds | the gateway's CPU seconds |
|---|--:|--:|
| 4,000 HTTPS appends | 0.99 | 0.78 |
| 4,000 S3 appends; puts; gets | 1.25; 0.99; 0.67 | 1.36; 0.87; 1.00 |
| 8 S3 puts of 64 MiB; gets | 0.92; 0.63 | 4.22; 1.40 |
| `quarry append`, 34 MB; with `--split` | 0.45; 0.56 | 0.20; 0.25 |

The Go client, recordings and `sync` were not timed.

### The production shape

    UP_FLAGS='--meta 5 --replicas 5 --gateways 4 --shards 16' scripts/bench.sh appends --quick --rate 100000 --duration 40s

Above 5,000 the driver had seven cores. The aim of a median of 7 at 5,000 is **missed**, and so is 80,000 with 64 shards.

| commit | shards | rate; seconds | p50 | p99 | CPU | disk | stolen |
|---|--:|---|--:|--:|---|--:|--:|
| 87df9c45 | 16 | 5,000; 15 | 11.3 | 20 | 376, 953, 443, 18 | 24.9 | 0.03 |
| 87df9c45 | 64 | 5,000; 15 | 12.4 | 21 | 351, 938, 398, 11 | 23.4 | 0.03 |
| 2c46a21f | 16 | 5,000; 15 | 7.6 | 12 | 319, 671, 359, 13 | 18.7 | 0.02 |
| 2c46a21f | 64 | 5,000; 15 | 8.0 | 15 | 330, 747, 373, 6 | 19.7 | 0.04 |
| 87df9c45 | 16 | 50,000; 30 | 27.0 | 381 | 134, 127, 57, 15 | 8.26 | 2.23: void |
| 2c46a21f | 16 | 100,000; 40 | 17.0 | 43 | 64, 65, 24, 12 | 4.18 | 0.06 |
| 2c46a21f | 64 | 80,000; 40 | 18.6 | **60** | 67, 98, 28, 14 | 5.34 | 0.01 |

### A leader that fails

`scripts/failover.sh KILL --rate 63000`, or `STOP`, at 70 % of each build's settled rate. The aims of 300 and 1,000 are met. At most 0.01 cores were stolen.

| commit | rate | the leader is | groups that it led | longest pause | once back, it has caught up after, s |
|---|--:|---|--:|--:|--:|
| 87df9c45 | 35,000 | killed | 6 | 141 | 0.7 |
| 2c46a21f | 63,000 | killed | 16 | 186 | 1.5 |
| 2c46a21f | 63,000 | frozen | 16 | 615 | 0.8 |
| 87df9c45 | 35,000 | frozen | 6 | 629 | 0.6 |

### Beside the baseline, and JetStream

`DRIVER_CORES=8 scripts/bench.sh appends --rate 5000 --duration 10s --quick` ran alternately, each build with its own driver. **The median is still longer than the baseline's.**

| commit | p50 | p99 | servers' CPU | stolen |
|---|---|---|---|---|
| 68a59f3 | 6.0, 5.6, 5.4 | 12, 11, 10 | 1,612, 1,604, 1,609 | 0.11, 0.04, 0.01 |
| f41e6ba3 | 6.7, 6.6, 6.8 | 15, 11, 11 | 635, 602, 635 | 0.00, 0.00, 0.01 |

`compare/run.sh -measure 10s quarry jetstream` ran once on f41e6ba3, with 0.01 stolen, and not on 87df9c45.

| | Quarry | JetStream | ratio; aim |
|---|--:|--:|---|
| one writer: p50; p99 | 2.62; 3.9 | 1.50; 2.2 | 1.7; 1.2: **missed** |
| 1,000 a second: p50; p99 | 3.64; 6.0 | 2.24; 3.5 | 1.6; 1.2: **missed** |
| the highest rate with a p99 under 50 | 73,300 | 11,900 | 6.2; 12: **missed** |
| one file in order, 64 in flight | 15,100 | 12,700 | |
| the same, joined by the writer | 15,900 | 26,500 | |

Quarry failed both tries at 80,000, and the first at 57,000 and at 73,000, though the second tries had a p99 under 25. That is below what settles in `bench appends`, and the cause was not looked for.

## Trial builds and warm-ups

All are `--quick`. The trial builds were steps toward f2bc3446, and some were thrown away.

| build | load; seconds | p99 | stolen | |
|---|---|--:|--:|---|
| checkpoints beside the log | 100,000; 240 | 31 | 0.04 | p50 14.8 |
| receipts dropped early | 100,000; 570 | 10,224 | 8.3: void | 13 million appends failed |
| the heap keeps its pages | 130,000; 100 | 7,700 | 2.7: void | 122,616 got through |
| before the fix of the first second | 100,000; 4, four times | 230, 119, 135, 110 | 1.01, 0.04, 0.07, 0.08 | alternately with the next |
| after it | the same | 81, 53, 54, 66 | 0.19, 0.07, 0.03, 1.28 | |
| long layouts counted by length | 90,000; 28, profiled | 176 | 1.35: void | |
| the same | 300,000 in batches; 40 | 1,319 | 0.35 | 211,722 got through, and 34 % of the reads failed |
| short fetches apart | the same | 1,139 | 0.04 | 210,037, and 3.7 % |
| reads not throttled as scans | the same | 3,162 | 0.18 | 136,259, and none |
| the gateway's last step | the same | 2,474 | 2.76: void | 162,231, and none |
| the same | 200,000 in batches; 30 | 631 | 0.54 | 0.08 % of the requests failed, and no read |

A machine's first load is slow. Eight warm-ups of 6 to 20 s, at 90,000 to 110,000, had a p99 of 176 to 221 (0.05 to 0.6 stolen). One more was void, with 2.3 stolen, a p99 of 330 and 28,616 failures.
