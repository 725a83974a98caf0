# Reads in an overload of writes

**The problem.** With 300,000 appends a second offered in batches of 256, 229,000 got through and 36 % of the reads failed, with first bytes of 15 s. The driver kept only the first five errors, which were all refused writes. It now keeps those of reads apart.

**Why.** The benchmark's tail begins at the last acknowledged append, so its length is the log's rate times the writes' latency. At 75 ms, the busiest log's tail is about 2,000 records, and is asked for 360 times a second.
By calculation all tails come to 1 GB/s, four times the writes. Such reads met one limit after another, and all other reads waited behind them, in the gateway or for the driver's 1,025 connections.

1. **Long layouts.** A key had three turns for layouts of over 512 extents, and a turn lasted a round trip to the busy shard. Reads waited 5 s and got 429. The driver's wait of 10 s made the 15. A layout now counts by its estimated length.
2. **Short fetches waited behind long ones.** Those of up to 64 KiB now have their own limit.
3. **Five windows of a thousand records were fetched at a time.** On full cores that is the reads' share of the CPU. The shedder assures writes 70 % of the rate that it saw while reads starved, so reads never caught up. An extent now counts a quarter as much.
4. **A tail of over a window passed for a scan.** It waited 2 s for each further window, and held `read_memory` meanwhile. Up to 8 MiB of staged bytes now take one turn, of at most 150 ms.
5. **A long layout was asked for anew if its turn came at once,** so the tail grew for one more round trip. A read now always keeps the version that it has found, as one that [has waited](coming-back-from-a-stall.md) did.

Each row includes those above it. All runs are `bench appends --quick --batch 256`, with one figure for each run. On 32 cores, 300,000 a second for 40 s:

| | reads that failed | their first byte, p50, ms | appends that got through |
|---|--:|--:|--:|
| 57c250a8 | 36 % | | 229,000 |
| 1 | 34 %, unsent | 8,716 | 212,000 |
| 2 and 3 | 3.7 %, unsent | 6,900 | 210,000 |
| 4 | **none** | 330 | **136,000** |
| 5, void: the host withheld 2.8 cores | none | 39 | 162,000 |

At 200,000 a second, with all five and 0.54 cores withheld, no read failed, their first byte took 287 ms at p99, and 0.08 % of the appends got 429. The appends' p99 by ten seconds was 688, 121 and 129 ms.
With 2c46a21f nothing had failed, the first byte took 1,065 ms, and those p99s were 45, 123 and 473. Each is one run.

On ten cores of a busy machine with data in memory, 140,000 a second for 22 s, which is too short for most queues to end in failures:

| | reads that failed | their first byte, p50, ms | appends that got through, thousands |
|---|--:|--:|--:|
| 2c46a21f | 0, 626, 0 | 101, 2,900, 2,212 | 73, 94, 101 |
| 1 and 2 | 0, 0 | 5,210, 4,817 | 91, 80 |
| 3 | 0, 0 | 37, 38 | 72, 73 |
| 4 | 0, 0 | 30, 2,654 | 81, 71 |
| 5 | 0, 0 | 123, 46 | 85, 102 |

**The price is about a third of the writes in such an overload,** since the tails are now served, and take the cores. Without reads that grow with the latency, none of this comes into play.
With single appends at 45,000 a second and the meta nodes paused for 0.2 s four times, changes 1 to 3 left the p99 as it was: 200 ms against 213. A second pair is void, as another job had the same cores.

## What is left

- **The shedder holds such an overload at 75 to 200 ms,** though it aims at 25. A log of its state showed why: the assured rate overrides the limit, the limit sits at its least, and the usual latency is then learnt upward, from 28 to 97 ms in 14 s.
  The tails grow with it. At 25 ms they would cost a third. Its decisions were not changed.
- **Each record is fetched, verified and decoded about 25 times,** by calculation. A cache of decoded staged records would save about 60 % of the gateway's part, by the profile, and all of the stores'. It was not built.

*Wrong guess:* that the first limit was the whole cause. Its 429s were the only errors that the server gave.
