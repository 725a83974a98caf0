# What grows over minutes of appends

**The problem.** At 50,000 a second an append [cost 185 µs over 45 s, and 261 over five minutes](what-bounds-the-rate.md#five-minutes), and nobody had profiled the third minute.
All runs here are single ones of `scripts/bench.sh appends --quick`, on a virtual machine of 32 cores unless noted.

## The third minute

| what comes with time | seen in a meta node |
|---|---|
| Rotated files are read whole and deleted, several hundred a second | At 20,000 appends a second on seven cores it got 180 lone proposals a second, beside 200 batches. Each has its own check of the time, and its own nine fsyncs |
| Pebble's flushes and compactions | 9 to 13 % of its CPU, and 170 bytes written for each append |
| Its heap nears the limit of 960 MiB | At 80,000 a second it collected 411 times in 240 s, at last twice a second. In earlier minutes that was 4 % of its CPU |

*Wrong guess:* that receipts' expiry is part of it. That begins only after twelve minutes.

## Deletes join a batch

From 10,000 appends a second on, a delete waits for the next batch, and shares its notice and its round. It then takes as long as an append does.
These runs had only this change, on seven busy cores and in memory, with `--rate 14000 --duration 40s --rotate 20s`. The counts are of the first 20 s.

| | alone | in a batch |
|---|---|---|
| a meta node's lone proposals | 4,735 | 611 |
| its envelopes | 65,124 | 50,766 |
| a store's calls as a witness | 20,623 | 13,211 |
| µs an append: meta nodes; all | 195; 403 | 178; 373 |

The gateway's CPU fell by as large a share, so trust the counts more than the times. Considered: a cadence with one gateway too, which delays every append; and letting reads wait for each other,
which takes about 20 ms to gather enough of them, and would save an estimated third of a core.

## The disk

| appends a second, for 50 s, with rare collections | the disk wrote, MB/s | p50, p99, ms | µs an append |
|---|---|---|---|
| 72,000, batches 9 ms apart | 400 | 21, 39 | 184 |
| 95,000, batches 7 ms apart, in memory | | 16, 39 | 170 |
| the same on the disk | 510 | 24, **1,368**: from second 35 on, fsyncs took up to 43 | 185 |

So the disk gives out before the cores do. Of 5.6 kB for an append, the staged copies are 3.1, packs about 0.9 and Pebble 0.5. The rest is logs, marks and the witnesses' rings, which overwrite the same few pages.

| record, bytes | 700 | 1,000 | 1,500 | 2,500 |
|---|---|---|---|---|
| zstd: stored share; µs with the check | 0.52; 17 | 0.47; 17 | 0.41; 24 | 0.34; 32 |
| without entropy coding | 0.68; 7 | 0.61; 9 | 0.54; 13 | 0.46; 20 |

| option | verdict |
|---|---|
| Compress a whole batch | On paper: a fifth of the bytes, but extents would share a chunk, and holds, back-references and a repeated swap all go by the chunk |
| A dictionary, or S2 | On paper: a new format for stored chunks |
| Compress all records from 1 KiB on, under a heavy load | About 4.4 kB an append. It cost the gateway 1.6 cores at 85,000 a second, on a host that withheld three to seven, and that run never kept up |
| **Lower the least length as the load rises** | Chosen. It is 4 KiB at 50,000 of the usual appends a second, and 1 KiB from 90,000 on. At 80,000 the disk wrote 5.0 kB an append, 400 MB/s, and its fsyncs stayed quick for all of 240 s |

A compressed record used to end a run of [rows](appends-as-rows.md). From version 9 on a row can carry its plain length, for one or two bytes. Until then only records of 4 KiB or more are compressed.

Batches 9 ms apart instead of 5 saved about half a core of fourteen at 72,000 a second, and added 6 ms to the median and 8 to the p99. That was left out.

## The p99

On a quiet host a second's p99 is 25 to 35 ms, and **50 to 80 in each second in which the gateway collects its garbage.** A meta node's collections did not show. With one every 2.5 s, ten seconds had a p99 of 46 to 52 ms
at 80,000 a second. That run then lost two cores to its host, and ended with a p99 of 408 ms, though no append failed. While it was behind, the gateway's live heap was 970 MB, and it collected twice a second.

More room for a meta node's garbage was left out: `make test-memory` has 790 MB live, which is as much as this load has.

The first second of a run has a p99 of 0.7 to 1 s, from [new connections](the-stall-of-new-connections.md#what-is-left). It can use up a third of the slow appends that five minutes allow.

## The host

On four of seven fresh machines the host withheld 3 to 11 cores at first, and fewer after one to four minutes. Touching 40 GB of memory beforehand did not prevent that.
No run of 60,000 a second or more kept its p99 while it lacked three cores. Read `steal` in `/proc/stat` beside a run.

## Five minutes

These runs had no `--quick`, and had [the gateway's rarer collections](the-gateways-collections.md). All but the first were of a9872d8f. The last release was not run beside them.

| machine | appends a second | p50, p99, ms | verdict |
|---|---|---|---|
| first | 70,000 | 17, 138 | missed only by the p99. A quick run of 70 s at 60,000 before it had 18, 98 |
| second, after a minute at 50,000 | 70,000 | | stopped at 160 s, after three stretches of ten seconds with a p99 over 100 ms, the first aside |
| | 60,000 | 15, 105 | missed only by the p99 |
| | 60,000 | | stopped at 180 s, after four such stretches |
| third | 50,000 | 14, 34 | settled |
| | 60,000 | 15, 38 | settled |

No host withheld as much as a core on average. On the first, a bystander's fsyncs took 15 to 73 ms for up to six seconds in every 36, and those seconds had a p99 of 100 to 350 ms. Most others had 25 to 30.
The second's bad stretches came about as often. That is the period at which Linux writes dirty pages back, so it is probably the host emptying its cache. The third had one stall in each run, with an fsync of 160 to 170 ms.

Next: find why an fsync of 40 ms costs an append 200, beginning with the three staging lanes and the hedge at 40 ms; compress from a lower load on while the stores are slow; and try 70,000 on a disk like the third.

## Fifteen minutes

**Neither run settled.** They were of 9bb0ce35, with `DRIVER_CORES=8`, on one more machine of 32 cores, and missed only by the p99 of appends. No request failed, the backlog was flat, and all bytes were read back right.

| appends a second | 60,000 | 50,000 |
|---|--:|--:|
| p50, p99 and the slowest, ms | 12.5, **1,188**, 2,621 | 11.1, **57**, 1,319 |
| of 90 stretches of ten seconds, those with a p99 of at most 50 ms | 69 | 72 |
| those with over 200 ms | 11 | 6 |
| of these, those in which a bystander's fsync took 140 to 344 ms | 9 | 5 |
| a bystander's fsync: p50, p99, ms | 0.8, 19 | 0.8, 9 |
| µs an append | 216 | 230 |
| memory of all nodes in the second quarter; in the last, GB | 5.5; 6.4 | 5.2; 5.8 |

Each of the other three bad stretches directly followed such a stall. The cluster came back by itself every time, at worst after 50 s in which the disk stalled again and again.
Memory was still rising at the end. Receipts begin to expire only after twelve minutes, but no longer run of this code shows that it levels off.

## Batches

One run of `--rate 150000 --batch 256 --duration 20s` had a p99 of 1,483 ms, where an earlier build had had 244 on another machine. *Wrong guess:* that compressing short records had made it worse.
Run alternately on one machine, both builds fell behind, and the present one cost less. Every run had an fsync of 57 to 177 ms.

| | 34f6e228 | 993f5b22 |
|---|---|---|
| p50, ms | 2,245, 117, 50 | 120, 54, 31 |
| p99, ms | 3,916, 2,966, 3,408 | 3,867, 3,277, 373 |
| refused, of three million | 627,712, 41,472, 208,128 | 228,608, 36,352, 0 |
| µs an append | 276, 158, 167 | 118, 116, 109 |
