# Surges

**The aim.** When twice the settled rate is offered for a minute, at least 90 % of the settled rate gets through, the rest gets a quick 429, and all is normal 5 s
later. Nothing may be refused at the settled rate, or because of a short pause.

**The problem.** Nothing was refused at all. The fixed limits of [admission](admission.md) hold 10,000 requests, so the driver's 8,192 connections were all accepted, and the
queue grew in the driver. At 90,000 a second with 12 s of twice that, the median rose to 8.7 s and had not fallen when the load ended. The shedding of
[slow shards](slow-shards.md) never began, because the gateway is the bottleneck and no request waits for 3 s inside it.

All runs here are `scripts/bench.sh appends --quick --rate R --duration 30s --surge 10s` (or 32 s and 12 s), one each. "32 cores" is an otherwise idle machine. "5 cores" is
five for the servers and five for the driver on a busy machine with the data in memory, where about 25,000 a second settle and runs differ much.

## The options

| option | where, and R | got through, of R | 429: median and p99, ms | |
|---|---|---|---|---|
| the fixed limits alone | 32 cores, 90,000 | 119 % | none | appends take 8.7 s |
| an adaptive concurrency limit (a2e900d) | 5 cores, 30,000 | 64 % | 23, 94 | |
| | 32 cores, 70,000 | 57 % | 11, 82 | |
| | 32 cores, 90,000 | **16 %** | 399, 741 | |
| | 32 cores, 110,000 | **9 %** | 2,441, 4,260 | not settled before the surge |
| and an assured rate, from a quick mean (06f44ff) | 5 cores, 24,000 | 158 % | 209, 324 | it hardly shed; appends took 2.3 s |
| and an assured rate, from a median (ef72185; chosen) | 5 cores, 25,000 | 142 % | 17, 118 | |
| | 5 cores, 30,000 | 95 % | 328, 1,262 | not settled before the surge |
| the same, with the new HTTP server and at most 10 threads | 32 cores, 90,000 | 107 % | none | not settled before the surge; the host withheld 30 core-seconds |
| and at most 16 threads (chosen) | 32 cores, 90,000 | 96 % | 137, 399 | not settled before the surge; the host withheld 11 |
| | 32 cores, 75,000 | 166 % | 2, 68 | normal at once afterwards |
| as it is now, with a surge of 20 s, two runs | 5 cores, 32,000 | 124 %, 124 % | 179, 1,876; 35, 614 | not settled before the surge, at a load average of 40 to 60 |

One run had the full minute: `--quick --rate 80000 --duration 90s --surge 1m` on 32 cores, at 784b109. It served 88,932 a second (111 %) and was normal 1 s after the surge. Its 4.3 million
refusals had a median of 14 ms and a p99 of 1.5 s, as a backlog formed in the driver for about 20 s. Nothing was refused before the surge, but the first ten seconds had a p99 of 270 ms, whose
cause is not known. The host withheld 20 core-seconds. **No run met the benchmark's bound for a quick refusal, a p99 of 50 ms.**

**The textbook limit collapsed.** It lets in as many writes as are served in 25 ms, and assumes that a refusal is nearly free. But a refusal is an HTTP request too. A profile
in the surge showed about 49 µs a request, nearly all of it in `net/http` and the kernel, where an accepted append cost the gateway about 65. Refusals filled the gateway's threads, the
accepted writes waited behind them and looked slow, the limit fell, and there were more refusals. So a gateway now always lets in 95 % of the usual rate. When
its CPU does not suffice for both, the refusals become slow and the writes go on.

That also bounds what any policy can do. If an append costs a and a refusal r, the aim takes 0.9 a + 1.1 r for each a that the settled rate takes. With r at two thirds of a, that is
1.6 times the CPU of the settled rate, in the gateway. Ten threads were nearly full at 107,000 a second, so a gateway may now use 16. It takes them only while its load needs them.

**A pause is told from a surge by counting.** Both leave a standing queue. CoDel waits for an interval, but the backlog of a failover stands for seconds, and a surge that is left
alone for over 0.4 s already spoils the p99 of a minute's refusals (by calculation). After a pause, however, no more requests have come since the queue began than the usual rate explains. With
that test removed, a model gateway refused 18,170 requests after a pause of 1.5 s; with it, none. On real processes, a frozen meta node at 24,000 a second cost no request of 338,653.

Judged on paper only:

- *A fixed window with CoDel on the queue before it.* The writes of one dead shard would fill the window, and stop all the others.
- *Dropping at random, as in PIE.* It knows no keys. Counting each key's writes in flight does.
- *Replacing the shards' own shedding.* That sees one overloaded shard among sound ones, the commands that are not staged, and the sum of all gateways, so it stays. The new
  limit is a mode of the existing `small_writes`, whose bound on bytes a pause still needs.

## What went wrong

- The usual rate was first a mean over 2 s. Three seconds into a run it stood at 12,600 of 34,000, so a hiccup passed for a surge. A mean that rose in 0.4 s then
  followed the first half second of a real surge, and assured 40,000 a second of a usual 24,000. The median of ten seconds does neither.
- The limit was lifted after a second without a refusal. A garbage collection came about once a second, so shedding outlasted the surge. It is now a quarter of a second.
- A queue that stood for 10 s was shed even without a surge. The test in which the disks slow down to 150 ms then lost 2,238 requests that the cluster could have
  served. That rule is gone; the price is that a load which creeps past the cluster's speed meets only the fixed limits.
- The last three runs in the table refused 13,000 to 61,000 requests in the ten seconds before their surge. Those runs kept no trace, so the cause is inferred. In the model, two things
  were taken for a surge: a hiccup just after a start from rest (943 refusals), and clients that catch up after a stall of their own (2,918). A start from rest may now queue for 3 s, unless
  another key waits with it, and requests that were missing in the last half second are not counted when they come.
- In the run with 10 threads the queue already stood before the surge. The gateway could take hardly more than its usual rate, the rest waited in the driver, and so it saw no surge.
- The first draft of `TestTheBacklogOfAFailoverIsNotShed` passed with the counting removed, because its backlog was gone too soon. It has a quarter more load now, and fails without.

## One key's flood

`scripts/bench.sh attacks --attack append-flood --duration 10s`, on seven cores and three for the driver: the other key's p99 was 153 ms, and is 65, 69 and 92 ms in three runs (the last for 15 s, with the new HTTP server). The flood's 8,000
clients had all been in the gateway's queues, and now about 2,500 are. Under `batch-flood` it was 50 ms and is 63; those 200 clients are too few to be shed.

A meta node had reached 1.44 GiB with 650,000 files and a flood of batches. `attacks --attack listings,batch-flood --files 650000 --duration 35s` now gives 1,183 MiB, which is still over the
1 GiB of an empty cluster. It is no queue, so shedding cannot help. The live heap stayed at about 430 MB through both attacks: 180 of cached records, 120 to 150 of the Raft log, and
the receipts' index, which alone grew (10 to 40). As much again is garbage, and Pebble's cache and tables lie outside the heap. A soft memory limit like the gateway's would save about 150 MiB,
at the cost of more collections on every append; it was not tried.

## The Go client

It obeyed `Retry-After`, but added only 10 ms of chance, so requests that were refused together came back together. And each came back every second or so for a minute, so a
program that kept offering too much would soon have sent mostly repeats. It now adds up to a second of chance, and repeats at most 256 refused requests at a time. Reading it also showed a
bug: `AppendAll` went on behind an append of over 1 MiB that it had given up on after 429s, though it promises to send nothing more once its patience has ended.

## In simulation

`Process.SetStepCost` gives a simulated process one core, which each task takes for a fixed time whenever it runs. With 100 µs on the gateway, the real code makes about 4,500 appends a second.
Offered 6,000 after a usual 3,000, it made 3,960 a second, the slowest in 0.4 s, and a second later the slowest took 22 ms. Without shedding the slowest took 1.6 s and rising. The runs with random
faults do not use it: they have far fewer than 1,024 writes in flight.

## The second shedder

**The problem.** At 120,000 a second every request waited ten seconds and none was refused. Batches were never shed, and a modest key waited behind a greedy one. There were four causes, all found by reading:

- The event loop read its waits from `task.System().Elapsed()`, which begins anew at each call. So the shedder was always told of a wait of zero.
- Once a client's connections are full, it sends no faster than it is served, so counting shows no surge.
- A batch counted as one write.
- The loop read its sockets in the order of their arrival.

**The changes.** The limit counts writes, and holds back as well as refuses: a key under its share waits for the next place. That queue and the loop's are `flow.Turns`. A queue that has stood for 3 s is probed, by halving the rate
for three latencies. If that ends the slowness, it is shed. A refusal comes right after the token is known, with a ready-made answer, in the worker's same turn.

**It is not the one simple mechanism that was hoped for.** A queue that is bounded only by its waiting time refuses the backlog of every failover, so the counting stays. On paper, a limit that is always in force
turns two seconds of slow disks into a backlog of its own, so it is still imposed only in an overload.

**What failed.**

| | |
|---|---|
| A short queue for the greedy key too | In simulation each waiter costs a step more. 2,600 of a usual 3,000 a second got through, the slowest in 2 s |
| Assuring 70 % of what was served, in a surge too | At five times a light load, that was 2.5 times the usual rate, and left too little CPU for the refusals: they took 1.5 s |
| Taking three times the usual rate for a start from rest | A surge of five times then queued for 3 s. It is ten times now |
| 32 batches always in flight | 8,192 appends took 180 ms on two cores. It is 8 now |
| A limit after every probe | With slow disks, the probe's own backlog met it, and one request was refused |
| A target of 2.5 times the usual latency under the limit | In the model the modest key then waited 2.4 to 2.9 times as long as usual |

**A refusal is not far cheaper than an append.** In a profile at five times the rate, one took about 30 µs of the gateway against about 50, and 16 of them were its read and its write in the kernel.
So a gateway whose CPU is the bottleneck cannot refuse five times its settled rate in time, whatever it does: that needs refusals at a tenth of an append's cost, or clients that obey `Retry-After`.

`many-keys-fill-a-limit` stays open. It is about what keys hold and never give back, which no order of a queue helps. A smaller last reserve would only move the number of keys.

### On a few cores

Seven cores of a busy machine held the gateway, the other nodes and the driver, with the data in memory and four shards. `bench appends --quick --surge 10s` (or 12 s), one run each. "Before" has only the first shedder.
**No run met both bounds on waiting, and few were settled before their surge.** Waits are in ms, from the intended time.

| cores of the gateway, the others, the driver; load | | got through | p99 of those | 429s: median, p99 | queue gone after, s |
|---|---|---|---|---|---|
| 2, 2, 3; 20,000 of 200 B, twice | before | 133 % | 1,606 | 1,188, 1,491 | 3 |
| | now | 102 % | 1,638 | 297, 1,589 | 4 |
| 2, 2, 3; 10,000 of 200 B, five times | now | 121 % | 2,589 | 934, 2,572 | 4 |
| 3, 2, 2; 12,000, twice | before | 176 % | 737 | 537, 639 | 1 |
| | now | 170 % | 954 | 631, 840 | 1 |
| 3, 2, 2; 6,000, five times | now | 395 % | 2,884 | 1,573, 2,458 | 4 |
| 3, 1, 3; 20,000 of 200 B in batches of 256, five times | now | 112 % | 1,221 | 2, 15 | the p99 was 170 to 310 before, and 150 to 630 after |

On two cores the gateway was full, and refusing bought it little. In the run at 6,000 it served in about 20 ms and had no backlog, so it refused almost nothing: the queue was in the driver, for a reason that was not found.
In the batches' run the reads' p99 was 3.1 s.

At a steady 30,000 a second, with one core for the other nodes, both programs shed from the third second to the eleventh, and then fell behind again until the run ended nine seconds later: by 2.2 s before, and by 4.4 s now.
The shedder had learnt about 100 ms as usual on that starved core, so that a queue of 200 to 450 ms was slow only in some samples, and the others kept `stood` under a second.
So the end of the known bug rests on the models. Judging a long queue by the means of a second, and letting what was learnt under the limit fade, were not tried.

`bench attacks --duration 8s` on 2, 2 and 3 cores, with the other key's p99 for appends:

| | before | now | the attacker's requests that were served |
|---|---|---|---|
| `append-flood` | 315 | 186 | 249,001, then 145,820 |
| `batch-flood` | 453 | 112 | 527, then 500 |

That is still far over twice the usual wait. And a flood that repeats each refusal at once now gets two fifths less through.

## A hiccup after a rise

[On separate machines](one-cell.md), one gateway refused 725 appends at a sustainable 60,000 a second. Its log names `small_writes`, and the last of three drivers had begun 5 s before.
So the median of ten seconds probably still stood at 40,000, and a hiccup of 0.2 s passed for a surge. A model with such a rise and hiccup refused 777. The usual rate is now the higher of two medians, of ten seconds and of two, and the model refuses none.

## A queue that was learnt

In a model of a starved cluster (25,000 a second, standing still for up to 160 ms at a time, 8,192 writes in flight at most), the shedder learnt its own queue as the usual latency, and then never refused again.
Now writes that mostly take over 100 ms, second after second, are probed whatever is usual (`lasting.go`), and a queue that a probe has found counts as slow from then on.

Twelve loads of 70 s, most with a cluster that becomes slower at second 25. The figure is the slowest answer of the last 7 s, in the worst load:

| | seconds |
|---|---|
| before (three seeds; the output ended within the tenth load) | 28.8, and rising |
| a probe after 10 s (three seeds) | 6.5 |
| and after 2 s if there has just been an overload (one seed; chosen) | 3.0 |

So shedding still lapses there, and **the bound of 200 ms is not met.** The first of those two also learnt no latency while the assured rate kept more in flight than the limit.
That was dropped on paper: if disks slow down during a surge, the limit could then never rise again.

**Real processes showed no gain in waiting.** At 30,000 a second for 40 s, with one core for the other nodes, the program before refused nothing in the last 20 s and ended 4.1 s behind (median).
Of two runs now, one began on a crawling cluster, was 10 s behind, shed from then on and ended at 0.3 s. The other refused nothing from second 10 to 30, and ended at about 5 s. The cluster's speed differed too much between the runs to tell what the probes cost.
