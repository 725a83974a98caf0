# 400 stores, with the rebuilt paths

## The questions

[One cell](one-cell.md) takes 60,000 appends a second on separate machines, and why it misses its bounds is known. [The earlier run](four-hundred-stores.md) at the target's size had the old paths. Only that size can show these:

1. Do five cells take 300,000 single appends a second for 15 minutes, with a million open files and 1 TB stored, at 200 µs each? How far is their wait above a bare program's, and in which phase?
2. How far toward 670,000 does the rate go, and what stops it?
3. What does a rack's power cut do at that rate, with the wider placement and the new pace of repairs?

A rehearsal goes first, for a few minutes: two cells, and 400 stores as processes on 20 machines. Do the present build and the scripts work with so many stores?

The rehearsal, on 2c46a21f, took 60,000 a second at a p50 of 34 to 49 ms and 120,000 at 45 to 65, and nothing failed. It took 15 core-hours. The run itself had 475 machines for 56 minutes, or 852 core-hours.
[docs/scaling.md](../docs/scaling.md) has its shape. Times are in ms.

## The answers

**Nothing was lost and no answer was wrong, but every aim for speed was missed, and the main load did worse than on the old paths.** The hosts were also twice as busy, so the two runs cannot tell which code is quicker at this size.

| 300,000 a second for 15 minutes | the aim | the old paths | now |
|---|--:|--:|--:|
| p50; p99 | 50 at p99 | 57; 186 | **72; 930** |
| refused | 0.1 % | 141 appends | **0.75 %** |
| CPU an append: gateways, meta nodes, stores, repackers | 200 µs | 95, 136, 103, 21 | **90, 151, 89, 22** |
| a meta node's busy time that its host withheld: median; worst | | 16 %; 29 % | 32 %; 62 % |
| the bare program beside it: p50; p99 | | not run | 41; 129 |

The bare program's figures are the medians of 15 probes of a minute, three on each of five sets of machines. They ranged from 24 to 63, and from 60 to 191. **So it misses the bound of 50 ms too.**

| load, in this order | meta nodes' build | open files | p50; p99 | refused |
|---|---|--:|---|--:|
| 300,000 for five minutes, ended early and not read back | 2c46a21f | 1,000,000 | 54 to 105; 150 to 1,600, by ten seconds | some |
| 300,000 for 923 s | 7328a1d0 with [a trial](#wrong-guesses) | 1,000,000 | 72; 930 | 0.75 % |
| 300,000 for 287 s | fc235b59, with leaders spread in every other minute | 100,000 | 69; 680 | 0.02 % |
| 450,000 for 50 s. The drivers overlapped for only 17 s | the same | 100,000 | 70; 219 for the median driver, and 606; 3,703 for the worst | none |
| 670,000 for 40 s. They hardly overlapped | fc235b59 | 100,000 | seconds | 15 % |
| 450,000 for four minutes, with the power cut | fc235b59 | 100,000 | 251; 9,437 | 29 % |

The gateways ran the second row's build from then on, and the stores and repackers 2c46a21f throughout. That row's build lacked the later cures for [the leader's pauses](the-leaders-pause.md).

## Where the time went

In the 15 minutes. The least that these machines could need is the bare program's 41 and 129, so the median is 1.8 times that, and the p99 seven times.

| phase | mean | typical | slowest 1 % |
|---|--:|--:|--:|
| **the append,** at the drivers | | **72** | **930** |
| in the gateway | 90 | | |
| gathering a batch | 4.0 | 3.4 | 22 |
| staging, of which a store works 1.4 | 13.7 | 11.2 | 57 |
| a place for the commit | 7.6 | 0.3 | 190 |
| the commit | 63.8 | 37.3 | 555 |
| … waiting for a round | 4.7 | 3.7 | 23 |
| … logs and applying | 31.6 | 14.4 | 309 |
| … of which applying | 4.7 | 1.8 | 51 |
| … witnesses, after that | 7.9 | 0.6 | 186 |
| … the call, and its slowest shard | 19.6 | | |

| machines: median, 90 %, last | computing in Quarry, % | idle, % | waiting for the disk, % | withheld of the busy time, % | sent, MB/s | fsync |
|---|---|---|---|---|---|---|
| 25 meta nodes | 22, 28, 36 | 46, 53, 56 | 5, 5, 6 | 32, 58, 62 | 37, 94, 124 | 1.5, 3.2, 4.9 |
| 400 stores | 5, 12, 23 | 77, 83, 89 | 1, 2, 5 | 26, 47, 70 | 0, 0, 1 | 1.1, 1.9, 9.2 |
| 20 gateways | 23, 27, 27 | 44, 51, 52 | 0 | 19, 38, 57 | 23, 34, 36 | |
| 10 repackers | 16, 20, 20 | 63, 68, 68 | 0 | 21, 37, 37 | 19, 22, 22 | |

The rest of a machine's time is the host's and the tunnel's, which is what sending costs here. **The typical append waited for the network:** a bare round trip took 6 to 16 ms, and an append makes four in turn.

**The last were last for a sole leader that was full.** One that carries a cell's 60,000 a second uses three to four cores, and sends 130 to 220 MB/s. With the tunnel and what its host withheld, the slow ones had
15 to 20 % of eight cores idle, and their log phase took 50 to 300 ms, against 8 to 25 elsewhere. Such a leader spreads its shards, but only for 30 s at first, and each new leader has its own count. That happened 39 times.

A leader sends 17 to 20 times the bytes of its entries, or 3.5 kB an append. Four followers explain four of those. The rest was not measured apart: each witness gets the entries too, all nine when some are late, and repackers and readers get layouts.
Ordinary stores are mostly idle, and the stores served 48,000 reads a second beside 12,000 calls for appends.

## One leader or several

For five minutes, a trial build kept the leaders spread in every other minute. Each row leaves out its minute's first ten seconds.

| leaders | meta nodes' CPU, µs | the commit: mean; p99 |
|---|--:|---|
| gathered where they can be | 125, 128 | 40; 212 and 43; 236 |
| spread | 153, 158 | 41; 213 and 35; 196 |

So gathering saves a fifth of that CPU, and no time. It stays. These minutes had no long collapse, so they do not show what gathering costs in one.

## The power cut

46 machines lost power for 120 s: a rack's 40 stores, two gateways, a repacker, and three meta nodes that led 22 of the 65 groups. **The cluster was overloaded before that,** so the cut's own pause cannot be told.
No answer was wrong. 14,776 slabs lacked a copy, and repair had made only 1,900 of them whole after 110 s, of which 60 are deliberate. All were whole 20 s after the machines' return. fsck then found no chunk missing, and no orphan after 6.5 minutes.

**Why 450,000 a second got through at first, and not after the overload of 670,000, is not known.** The bare round trip had risen to 20 to 38 ms and staging from 14 to 46, before the cut, and about 310,000 got through.
A gateway spent 119 µs on each of those, not 82, with a third of its machine idle. Either the hosts had become slower, or the drivers' 160,000 connections and their refused requests kept the tunnels full. The second would be an overload that feeds itself.
The first load also had its leaders kept spread for about half of its time, which would not explain the slower staging.

## Large files

The drivers put 350 GB at once, in files of 50 MB. Five of the 20 gave up on a put at a gateway that was full, and 70 GB were added afterwards. The 15 whole sets and those additions, 332 GB, were read back right.
Five of the 15 timed out while all read at once, and passed when they ran again by themselves. The old paths showed [the same](four-hundred-stores.md#what-was-mended) for puts.

## Wrong guesses

- *That spreading was the harm,* as it hands shards to starved machines. [A trial](spreading-only-without-spare-cpu.patch) spread them only if the leader's machine had under a fifth of its time idle, and handed a cell to its steadiest node.
  The shards were spread 2.5 times a minute with it, and 3 without, because those leaders were really full. The waits were no shorter, so it was not kept. It may have lengthened the collapses of the 15 minutes.
- *That the leader's bytes were repeats,* since each call to a witness carries all entries that are not yet applied. But a leader that lagged by 90 ms sent only a sixth more for each entry than a quick one.

## What to try next

1. Send a witness only the stamps of the entries that it has, and hedge to more witnesses by the measured time, not after a fixed 10 ms.
2. Let a cell remember that one leader was too few, and not each node.
3. Repeat the overload on one cell, with and without the refused requests' connections.
