# Following the bottleneck of the main job

All figures are single runs of `scripts/bench.sh appends --quick`, of 45 to 120 s, on 32 virtual cores with the driver on
eight of them. The host had other tenants, and runs of the same code differed by a factor of three at p99, so these
guided the work and prove little. The alternating runs are in [the earlier figures](earlier-figures.md).

**The start** (5716094). It could already take 50,000 appends a second, at a p99 of 199 ms and 385 µs each. At 5,000 a
second it used 1,793 µs each: nine cores for a tenth of the work. So the cost was per batch, not per append.

**1. Batches fell apart between the stores and the shards.** Each request was woken when its bytes were durable, and
committed for itself; the first to wake left alone. The staging worker now hands each shard its share in one piece, and
batches are paced, from 1.5 ms apart when small to 5 ms. With that, fewer threads and less frequent collection, 50,000 a
second cost 292 to 342 µs. *Wrong guess:* that a 10 ms pace would save 30 µs more. It cost 321 to 343 µs, and the median
went from 13 to over 20 ms.

**2. The repacker made the tail.** p99 rose at 30 s, when the first files came due and eight rounds each wrote 8 MiB
three times. One write at a time, in synced slices of 256 KiB, gave a p99 of 39 ms at 50,000 a second, the best of any
run. *What that cost:* the backlog fell 11 s behind, and with one write at a time a preloaded batch was repacked at
14,000 files a minute. So the throttle now depends on the shard: one write while users are writing and it is on time, two
when it is 3 s late, twelve when it is 15 s late or nobody writes. The batch went at 56,000 a minute. Slices are 512 KiB.

**3. Deletion made the next tail.** At 30,000 a second p99 was 16–23 ms for 40 s, and 50–78 ms from the moment that
staging slabs began to be deleted; in a run at 35,000 single fsyncs then took up to 90 ms. The file system discards as it frees. A store now
unlinks a large copy at once and frees it 4 MiB at a time. *Wrong guess:* the first run with this looked worse (168 ms),
and it was nearly taken out. That run also had less room for the gateway's collector. Side by side with equal room,
steps gave 66 ms, and no steps 109 and 81 ms.

**4. The collector.** Each collection on a gateway scans thousands of connections' stacks. 192 MiB of ballast fixed
that, and failed both tests of bounded memory. The tests were right. The gateway now collects less often only while it
has a thousand goroutines.

**5. Not understood.** Most runs at 35,000 a second and more have one stall of 150 to 400 ms in their first half minute.
No single stage, when each was timed, accounted for it. A storm of new connections growing the table of descriptors was suspected,
and the table is now grown at the start; the stall stayed. (It was [found later](the-stall-at-each-checkpoint.md).)

**6. What only a long run shows.** Fifteen minutes at 35,000 a second had a p99 of 20 to 35 ms in most ten-second
windows, and 270 to 590 ms for twenty seconds in every two minutes: 80 ms in all, a miss. Those are the moments when the
benchmark reads back its largest settled files, some gigabytes at once, and then deletes them. The gateway went from 3.3
to 7 cores, and the disk discarded 1.8 GB a second. Commit 3e58214 lets only two windows of long reads be fetched at a time
while appends are heavy, and frees slabs more slowly. In one run of four minutes the first such peak was 173 ms, not 514;
but the windows from 120 to 170 s were at 85 to 175 ms, worse than before. That is too little to go on, and it came after
the fault runs, so it was taken out again. [It was taken up again later](giving-way.md). The meta nodes also grow dearer as receipts pile
up: 247 µs an append over the fifteen minutes, against 174 over the first.

**What was left then,** and [what came of it](cheaper-commits.md). At 50,000 a second, in µs an append:

| | | where it goes |
|---|---|---|
| three meta replicas | 145–160 | in about equal fifths: Pebble's memtable, its flushes and compactions, the state machine, and the rest in transport and allocation |
| gateway | 100–110 | two thirds under `net/http`'s connection loop, a quarter in system calls |
| stores | 40–60 | the higher figure when the machine's memory is first touched by the page cache |
| repacker | 14 | |

Two of the three keys that an append writes are its extent, deleted again half a minute later, and its receipt, which is
random and so is compacted again and again. Raising Pebble's level-0 threshold from 4 to 16 gave no gain that could be
seen, and it is now 8. Not tried: joining a batch's appends to one file into one extent (by estimate 8 % under this
skew), and keeping receipts in log order behind an index in memory (12 %, for some 600 MB a node).
