# Where an append's time goes

`quarry bench appends` now [prints this table itself](../docs/performance.md#where-the-time-goes), from histograms that take one reading for a batch. All runs are on virtual machines with 32 vCPUs of an AMD EPYC and one disk.
A run whose host withheld over one core on average is **void**. Times are in ms.
[One cell on 22 machines](one-cell.md) and [400 stores](four-hundred-stores-again.md#where-the-time-went) have the same table.

## The main job at full size

    scripts/bench.sh appends --rate 95000 --duration 5m

That **settled**, in one run, with ten cores for the driver: p50 14.3, p99 48.4, no failure, 0.17 cores stolen. In 20 of its 30 stretches of ten seconds the p99 was under 36.
The build had six staging workers, where three were kept. With three, one such run at 100,000 **missed**: p50 15.9, p99 74.8, no failure, 0.14 stolen. **The aim of 150,000 is missed.**

| | measured | the limit | how that was counted |
|---|--:|--:|---|
| the typical append | 14.3 | about 2.5 | two fsyncs in turn, of the probe's 1.0 each, and an estimated 0.5 for six hops on loopback |
| servers' CPU an append, µs | 152 | about 47 | bare programs took 16 for the gateway's work, 12 for the repacker's and 10 for the meta nodes'; the stores' 9 is an estimate |
| appends a second | 95,000 | 250,000 | the driver's ten cores at 40 µs. The servers' 22 would carry 470,000 at 47 µs |

| phase | mean | typical | slowest 1 % | the mean before, at 100,000 |
|---|--:|--:|--:|--:|
| **the append** | **16.2** | **14.3** | **48.4** | **25.6** |
| the driver: no connection free; late | 0.2; 1.0 | | | among the sockets; 0.9 |
| sockets, and waiting to be read, both ways | 2.3 | | | 4.2 |
| gathering a batch | 1.6 | 1.6 | 4.6 | 3.0 |
| staging | 3.7 | 3.1 | 12.9 | 5.4 |
| … one store's write and fsync | 1.7 | 1.3 | 7.0 | 2.1 |
| a place for the commit | 0.1 | | 0.5 | 0.5 |
| the commit | 6.2 | 5.3 | 22.8 | 9.8 |
| … waiting for a round | 0.6 | 0.3 | 5.4 | 0.6 |
| … logs and applying | 3.7 | 3.2 | 12.0 | 5.4 |
| … of which applying | 1.0 | 0.8 | 4.9 | 2.1 |
| … witnesses, after that | 0.5 | 0.3 | 5.3 | 0.6 |
| … the call, and its slowest shard | 1.5 | | | 3.3 |
| the answer, and the rest in the gateway | 1.0 | | | 1.9 |

| node | cores computing | of which collecting | a goroutine's wait for a thread | fsync | written, MB/s |
|---|--:|--:|--:|--:|--:|
| gateway | 5.8 | 0.01 | 0.03 | | |
| the leader; a follower | 2.75; 1.0 | 0.06; 0.03 | 0.03 | 0.8; 0.9 | 9 each, to the log |
| one of four stores | 0.5 | 0.01 | 0.03 | 1.3 | 41 |
| repacker | 1.5 | 0.03 | 0.05 | | |
| driver | 3.7 | 0.01 | 0.11 | | |
| the machine | 16 of 32 | | | | 274, and 58 discarded |

So half the machine idles, and an append waits: about 2.5 for fsyncs, 1.6 for its batch, and the rest for hand-overs and for the work on the others in its batch. Some thread waited for a core during 23 % of the busy time.
Sending goes over loopback, and counts as computing. It was not measured apart.

**Why the last were last.** The run had 17 stalls, of which the report explained twelve.

| stalls | their p99 | what the report showed |
|---|--:|---|
| seconds 156 and 207; 138, 184, 255 and 278 | 256, 206; 67 to 120 | commits waited for places, though the leader's phases hardly grew. In one the leader had 44,000 page faults, and in one all meta nodes took a core more, as at a checkpoint |
| 11, 28, 32 | 55 to 107 | the host withheld 2 to 4 cores |
| 0 | 152 | the first append of each connection, first slabs, cold heaps |
| 42, 47 | 60, 64 | collections beside a wave of repacks |

## Beside the last release

Six full runs on one machine, in this order, with the driver of c090a2f0 on ten cores. A warm-up of 40 s at 90,000 came first, with a p99 of 95. No request failed, and no answer was wrong.

| commit | rate; minutes | verdict | p50 | p99 | p99.9 | CPU: gateway, meta nodes, stores, repacker | disk, kB | stolen |
|---|---|---|--:|--:|--:|---|--:|--:|
| 87df9c45 | 50,000; 2 | settled | 13.7 | 27 | 46 | 95, 108, 44, 22 | 6.35 | 0.01 |
| c090a2f0 | 90,000; 5 | settled | 13.9 | 37 | 129 | 62, 53, 21, 16 | 2.96 | 0.01 |
| 87df9c45 | 50,000; 2 | settled | 14.6 | 27 | 42 | 102, 107, 43, 22 | 6.28 | 0.03 |
| c090a2f0 | 90,000; 5 | settled | 13.8 | 32 | 137 | 62, 53, 21, 16 | 2.95 | 0.01 |
| 87df9c45 | 50,000; 2 | **missed** | 14.0 | 91 | 161 | 94, 96, 40, 21 | 6.22 | 0.01 |
| c090a2f0 | 90,000; 5 | settled | 14.3 | 31 | 130 | 63, 55, 22, 16 | 2.95 | 0.02 |

The p99 of each ten seconds at 90,000:

    74 24 24 22 22 23 22 24 27 26 61 31 29 44 39 34 106 29 68 30 92 28 25 45 73 32 72 24 27 177
    70 23 26 25 24 23 23 24 24 23 26 24 28 24 29 32 129 27 31 26 139 26 27 81 40 34 142 31 34 35
    95 27 26 27 28 26 32 25 32 26 26 29 32 26 26 28 24 28 70 27 197 28 29 29 32 31 31 42 90 26

The stalls still gather in the second half, so **fifteen minutes may not settle.** Each run's two worst came with 5,000 to 23,000 page faults a second in a meta node, where 200 are usual, and mostly with a collection.
The CPU of an append is what e3c351df took at this rate, and the disk's bytes are 5 % more. So the rate settles for the shorter waits alone: the cuts in the gateway and in applying do not show at full size, or were spent on smaller batches and finer timers.

Quick runs of 40 to 60 s on two further machines. Their warm-ups at 90,000 had a p99 of 602 with 17,709 failures (void: 3.6 stolen), and of 153.

| commit | load | p50 | p99 | CPU | disk, kB | stolen |
|---|---|--:|--:|---|--:|--:|
| 87df9c45 | 50,000 | 22.4 | 139 | 108, 83, 41, 17 | 5.77 | 4.25: void |
| 57c250a8 | 50,000 | 13.2 | 22 | 56, 51, 21, 13 | 2.86 | 0.02 |
| 57c250a8 | 80,000, in the production shape with 16 shards | 15.5 | 30 | 68, 75, 29, 15 | 4.53 | 0.02 |
| 57c250a8 | 75,000 over HTTPS | 12.6 | 24 | 60, 43, 18, 12 | 2.79 | 0.01 |
| 57c250a8 | 25,000 long records, in bursts | 73 | 158 | 112, 57, 40, 72 | 12.8 | 0.01 |
| 57c250a8 | 300,000 in batches, of which 229,104 got through. 36 % of the reads failed, and their errors were not kept | 75 | 1,589 | 31, 30, 11, 10 | 2.33 | 0.20 |
| 87df9c45 | 50,000 | 14.1 | 29 | 91, 75, 38, 15 | 5.82 | 0.02 |
| 57c250a8 | 50,000 | 12.7 | 21 | 53, 48, 21, 12 | 2.89 | 0.00 |
| 87df9c45 | 50,000 | 13.6 | 26 | 90, 74, 34, 15 | 5.79 | 0.01 |
| 57c250a8 | 50,000 | 13.1 | 21 | 55, 49, 21, 13 | 2.89 | 0.01 |

## What each change gained

The largest cause has [an entry of its own](the-stalls-of-a-full-heap.md).

Runs of 24 s with one setting each showed nothing: their median followed the host, from 16 to 30. So nine settings were drawn afresh for each second of one run, and the logarithm of each second's
percentiles was regressed on them ([the patch](knobs-by-the-second.patch)). The figures are the change in per cent.

| | 110,000 a second: p50 | p99 | 50,000: p50 | p99 | |
|---|--:|--:|--:|--:|---|
| standard error | 1.6 | 3.7 | 1.7 | 4.7 | |
| timers' slack of 50 µs, not 1 ms | **-8.6** | -8.8 | **-11.4** | -14.9 | kept, for a gateway or meta node from 0.8 cores on. It was timed in all roles |
| batches of 256, not 1,000 | **-9.8** | +4.0 | -4.8 | -4.4 | kept, with eight places for each shard's commits |
| half of either | 0.0 | +1.6 | **-8.7** | +3.8 | not kept: at 50,000 it doubles the batches, and their CPU |
| scheduler slices of 0.2 ms for meta nodes and stores | -2.8 | -2.9 | -2.2 | -2.7 | |
| the repacker as `SCHED_BATCH` | -1.2 | +0.7 | -2.8 | +2.2 | |
| a further applier only before 16 kB | +2.4 | +2.1 | +0.6 | +8.2 | |
| a call answers 1 ms after three quarters of its shards | +0.7 | +3.7 | -3.8 | +1.0 | |
| four rounds at once | +0.8 | +4.3 | +0.6 | +2.3 | |
| 16 threads in the gateway | 0.0 | -1.5 | +3.6 | +15.2 | |

Not timed alone: a checkpoint syncs each 512 KiB of its side files and rests between shards, since the stores' fsyncs took two to three times as long in some stalls; and the driver keeps
its senders and has huge pages, which ended its 60,000 faults in the first second, but not that second's stall. Six staging workers made batches leave sooner than their pace allows, and failed the test of that.

*Wrong guess:* that the kernel's scheduler was to blame. One run with short slices had the best figures of all, and also the quietest host.

## The other runs

All but the last were `--quick`, most with settings for trial. The first two rows had none of the changes, and the third only the heap's.

| rate; seconds | p99 (stolen) |
|---|---|
| 80,000; 30 and 130,000; 30 | 155 (0.27); 74 (0.02) |
| 100,000; 120 | 87 (0.09); 42 with ample memory (0.02) |
| 120,000; 100 and 130,000; 20 | 113 (0.01); 125 to 147, mostly from the first second (0.03); six void, all of which fell behind (4 to 13) |
| 130,000; 60 | 112 (0.24), 119 (0.42), and 56 with ten cores for the driver and 16 threads (0.03); one void of 20 s (1.35) |
| 150,000; 40 | 102, with a median of 20 to 26 (0.02) |
| 120,000; 24 | 77 to 301 in eight (0.03 to 0.8); five void (1.2 to 4.5), in two of which over 40,000 appends failed |
| 50,000; 80 and 110,000; 190, with drawn settings | 104, from a first second in which the disk wrote 1.2 GB (0.12); 70 (0.03) |
| 110,000; 30 and 100,000; 15 | 225 (0.07); 232 (0.17). Each was its machine's first run |
| 110,000; five minutes | void: 1,688, and 592,213 of 33 million requests failed (1.33) |

## What stands in the way

1. **The leader pauses for 100 to 250 ms,** about once a minute, and commits then wait for places. That took most of the 1 % in the settled run. The means hid where, so the report now names each phase that was slow for any write.
   In the run at 100,000, five of the twelve worst stalls had an entry over 100 ms in `log`, and three of those in `apply`. All five came with a collection in a meta node, and two with 20,000 page faults or more in the leader.
   No store was that slow. **Why the applier waits is not known.** Suspects are a collection's assists, a heap that grows, and a new layer of the receipts' index, of up to 16 MB. A trace of the leader would tell.
2. **A stall feeds itself.** With all 8,192 connections in use the gateway's time was 45 to 50 ms or more, which leaves little for catching up: in the void run, the load at 110,000 stayed behind for 40 s.
   The host stole cores in all such runs, so the two are not told apart.
3. **The gateway's 62 µs,** four times its floor. Near 22 busy vCPUs every phase grows.
4. **The host.** Even 0.3 stolen cores go with a p99 twice as long, and stealing comes in spells of minutes.
