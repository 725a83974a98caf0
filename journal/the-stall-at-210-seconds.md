# The stall at 210 seconds

**The problem.** `scripts/bench.sh appends --rate 60000 --duration 5m` was always at its worst between 200 and 220 s. On another machine
fsyncs slowed down once files were being deleted, so the disk was the first suspect.

**How it was looked at.** For each second, a run recorded the slowest fsync of a separate process, the slowest append in a store, the slowest
write of a batch and the slowest commit in the gateway, each role's cores, the disk's discards, and the cores that the host withheld.
One run on an AMD EPYC of 32 cores, eight of them the driver's; times are in ms:

| second | append p99 | separate fsync | store | batch | commit | gateway's cores | meta nodes' | driver's | MB discarded |
|---|---|---|---|---|---|---|---|---|---|
| the median | 40 | 5 | 9 | 24 | 25 | 6.2 | 6.1 | 3.0 | 121 |
| 206 | 324 | 4 | 12 | 29 | 25 | 7.1 | 6.5 | 3.4 | 63 |
| 207 | 276 | 5 | 32 | 187 | 136 | 7.0 | **10.2** | 3.8 | 119 |
| 208 | 143 | 11 | 15 | 89 | 80 | **8.2** | 6.6 | **4.6** | 368 |
| 209 | 157 | 21 | 29 | 66 | 73 | **8.1** | 5.9 | **5.0** | 74 |
| 211 | 144 | 6 | 23 | 91 | 86 | 6.4 | **10.5** | 3.9 | 354 |
| 216 | 53 | 7 | 9 | 36 | 38 | 7.0 | 8.2 | 3.8 | **647** |

An append counts in the second in which it was due, so those of second 206 met the trouble of 207.

**It is Quarry's doing, and not the disk's.** *Wrong guess:* discards. The second with the most of them was nearly normal, and in the
worst seconds the separate fsync took 4 and 5 ms. What the bad seconds share is a jump in CPU, of two kinds.

**1. A burst of reads that no limit applied to.** The benchmark closes its busiest files last, at 120 s, and reads each back 90 s later.
By Zipf's law the 800 files of the last second have half a MB or more each, and those of the second before about 0.4 MB.
[Reads gave way to small writes](giving-way.md) only past their first MiB, so 64 readers fetched all of that at full speed.
The first window of a read now takes its turn too, unless the read is of 64 KiB or less. First windows have a queue of their own, so that
they do not wait behind long reads, and wait for at most 150 ms.

In one run with that change and [reused staging files](reused-staging-files.md), the three windows of ten seconds from 200 s had a p99 of 88, 110
and 181 ms, against 248, 93 and 48; the whole run had 63 ms, against 114. The gateway's busiest second took 7.7 cores, and the driver's 4.4.
A read's first byte had a p99 of 36 ms, against 40. That is weak evidence: from 199 s on, the host withheld up to 4.8 cores from the
second run, and next to none from the first. Neither run was settled.

**2. The meta nodes take four more cores for a second.** This happens all through a run, and hurts most when it meets the reads.
Commits then take 80 to 140 ms. It looked like a garbage collection or a compaction, and [was mostly the first](#the-collector).

The first run also had a p99 of 465 ms in its very first second, with a quick disk. That was not explained.

## The collector

One meta node was profiled for each second of two minutes at 55,000 appends a second, in batches, with `GODEBUG=gctrace=1`. Both suspects showed.
A compaction took up to 0.6 of a core for a second or two, on a thread of its own. A collection took about as much CPU, and more as the run went on,
but took it on all eight threads at once, for a fifth of a second. Three nodes that apply the same log tend to do either at the same time.

Of the node's 1.5 million live objects, half were its shards' decoded entries and names, and over a third the entries of the Raft log. Both lay scattered among
garbage. The records are now [cached as bytes](cheaper-applying.md#records-are-cached-as-bytes), and the log's entries lie in blocks (`raftgroup/replicalog.go`),
which leaves 250,000 objects. The collections of the second minute, in one run each on ten cores of a busy machine:

| | collections | marking, mean and longest, ms | CPU for each, ms |
|---|---|---|---|
| before | 15 | 188, 299 | 887 |
| after | 32 | 16, 44 | 49 |

The first run was built with cgo by mistake, which keeps Pebble's memory out of the heap, and so flatters it if anything.
Compactions are as they were: about 0.9 s of CPU on each node, every 18 s.

In one run of 230 s at 60,000 a second on a quiet machine (60856ef), the windows of ten seconds from 200 s had a p99 of 40, 40 and 34 ms. From 152 s on, the
meta nodes took about 4.2 cores, and 6.6 in their busiest second. Four other windows missed 50 ms, for reasons not known: the first with 159, and three with 65 to 73.
