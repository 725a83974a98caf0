# One mechanism for each job

A review counted nine detectors of slow peers in the servers and ten pacers of background work, and the repacker then got
an eleventh. The aim was to merge them, with the same constants and behaviour. A merge was kept only if it did not make
the product longer or harder to read. No speed was measured for this entry.

*Wrong guess:* that there was much to save. The first version was 41 lines longer than what it replaced. Most of these
mechanisms are a few lines of arithmetic inside a policy of their own, and the policy does not merge. What was kept is about
as long as before. The gain is that two algorithms are now written once, under their usual names, with tests of their own.

## Merged

| now | replaces |
|---|---|
| `flow.Rate`, a leaky bucket | three copies of it: for a store's fetches and verifies, the repacker's writes, and a gateway's long reads |
| `flow.Cost`, bytes as time | the same division in the store, the repacker, the scrub and the queue of suspects |
| `health.Breakers` | the circuit breaker for stores (1 s, doubling to 16 s) and the one for meta nodes (5 s, and it cancels the calls in flight) |
| `health.Outliers` | moved out of `meta` as it was. It has one user |

**`flow.Rate` is not built on `golang.org/x/time/rate`,** as had been planned. That is a token bucket, in which a request
waits for its own tokens and may not exceed the burst. Quarry's pacers let a request of any size go at once, and make the
next one wait. Tried at 200 MB/s: with a burst of zero the library refuses a reservation of 1 MB. With a burst of 4 MB it lets four of
them through together, which is what a store's pacer is there to prevent, and refuses one of 5 MB. The read throttle also
shortens a wait that is too long, where the library could only refuse it. The bucket itself is three lines.

## Not merged

| what | why |
|---|---|
| The duty cycles of sweeps, repair scans, freeing and compaction | A `flow.DutyCycle` was written and used for the first two. It added 16 lines, since each use was one line before and after. The freer's factor changes with its queue, and the compactor has no bounds |
| The mover's token bucket | It never waits, but asks twice a second how many moves are affordable. It also owes bytes, not time, so a debt is repaid at the next plan's rate. `flow.Rate` would have needed another method, and changed that |
| The recount of a store's copies | It looks at 512 files and sleeps a second. A rate limiter would wake up for each file |
| The repacker's limits on writes in progress | They are `flow.Limit`s already |
| A group's outage (`groupClient.missedAt`) | It is no circuit breaker: a group has no substitute, so calls go on. It is one atomic number, which the path of an append reads without a lock. Its callers compare its age with limits of their own |
| One helper for all hedged calls | The reads of copies and of stripes already share `hedgedRead`. A hedged write must first open a slab, and doubles its wait. Opening a slab ends at the first answer, even a failure, and must collect the losers to release them. They have only "start, then wait" in common, which is `Go` and `Wait` |
| The failure detector, Raft's timers and suspicion of nodes, and probes | Their verdicts change the cluster, or decide whether a request is repeated. A breaker only changes one client's choice |

## Heuristics that may not be needed

None was removed, because each needs a measurement first.

| candidate | why it is in doubt | what would decide |
|---|---|---|
| The repacker's three levels of writes in progress (12, 2, 1) | The pace does a similar job, and [came later](large-records-and-the-disk.md) | Append p99 under the recordings' load, with one fixed limit |
| The repacker's pace | It made no clear difference to p99 on a busy machine, and its runs on a quiet one were cut off | Complete runs at 55 and 65 MB/s, with and without |
| The read throttle's constants | They were [fitted at 35,000 appends a second](giving-way.md), on an older append path | The same run at today's rate, with reads not yielding |
| `fewMetas` and `lightLoad`, and the eleven other constants of slow leaders | They were [tuned](slow-machines.md) before commits went in rounds | The runs with stuttering meta nodes, dropping one rule at a time |
| The breaker for meta nodes opening at a timeout | It now opens [sooner](failover.md) when a successor is known | `TestALeaderThatFallsSilentPausesWritesBriefly` without it |
| The fixed 40 ms before a hedge | Where sound stores often take longer, [most of them are probably avoided](detours.md) | A threshold that follows the stores' latency, on slow disks |
