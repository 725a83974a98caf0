# A link and a rename of contended names waited out a dead rack

**Found by** `TestPromisesHoldWhileTheClusterChanges` on 2d9e483, at a load average of over 200. Its record was not kept.

**How it showed.** "Keeps serving" was broken: two requests from the first five seconds of the fault had not ended after twenty.

**Cause.** By experiment, slow commits. A rename of a contended name takes about ten commits in a row, and over 50 if it loses several races. No wait for the dead rack was found, and no loop.
The test's three clients and three names were played in simulation, with its retries and no fault, in two runs of about 26,500 writes for each row and column:

| writes that took over 15 s | commits of 200 ms | of 300 ms |
|---|---|---|
| before the barriers (the parent of c540aaa) | 67 | 375 |
| with them (e3ffada) | 9 | 92 |
| now | 3 | 39 |

So the barriers did not cause it. But the traces showed needless pauses: a request waited as long as its attempt had taken also if its source had been replaced, or a lock was in its way,
and went on pausing that long at each later obstacle. Newer requests got ahead meanwhile.

**Fix.** It gives way only to a transaction that has frozen a file, as only those can block each other, and for one pause (`files/commit.go`).
A write that keeps losing [steadies its names](often-replaced-name-starves-its-links.md), and a name's previous shards are asked all at once.

**Tests.** `TestARenameWhoseSourceWasReplacedStartsOverAtOnce`. The fault test is unchanged.

**Cost.** None beyond that of steadying.

**What remained.** The test still bounded a time, so a machine that was slow enough failed it. On real processes the fix's gain was too small to show in these runs, each with the test's load and ten dead racks, and a sleep in every `fdatasync`:

| the sleep | the median append | racks that a write waited out, before | with the fix |
|---|---|---|---|
| 30 to 90 ms | 0.6 s | 0, and the longest took 16 s | 1, by the last two of a batch's seven appends, which were sent again singly |
| 80 to 240 ms | 1.9 s | 4, by 16 writes | 5, by 6 writes |

The last of these four ran before the previous shards were asked at once. No other promise was broken in them, and a few were never put to the test.
Without the sleep, with its folders in memory and at a load average of 100 to 240, the test passed twice before the fix and once with it. The median append took 30 to 45 ms there, and the slowest write beside a dead rack 1.2 s.

## The check failed without a fault too

The missing experiment was a control. The test's cluster and load went through five "faults" of 20 s in which nothing was done, and then through six real ones: a rack dead, cut off and paused, twice each.

| the sleep in each `fdatasync` | median append | slowest write with no fault | "keeps serving" broken, with no fault | with one |
|---|---|---|---|---|
| 30 to 90 ms | 0.55 s | 15 s | 0 of 5 | 1 of 6 |
| 80 to 240 ms | 1.5 s | 50 s | **5 of 5** | 3 of 6 |

So the check judged the machine's speed, which it claimed not to. The slowest write takes about 30 times the median append at either speed, and not only renames do:

- The test's client gives an attempt 5 s, and the next 10 s. A rename that needs more starts over twice, and has then used up the 15 s.
- It sends the appends of a batch that timed out one after another, and dates them all from the batch.
- Plain appends took 15.6 s beside a paused rack: two timeouts, and half a second. By the client's code, it avoids each gateway at which anything has timed out, and picks any once it avoids all. So it can go back to the paused one.

A bearable fault now lasts as long as 100 appends took just before it, if that is more than 20 s. Nothing changes while an append takes under 200 ms.
The rule, the load and the client are as they were. Holding the fault until the early writes have ended was rejected: a write that waits out a dead peer's timeout would then pass on a fast machine too.

With 30 to 90 ms the whole test then passed, in one run, with faults of about 55 s.
**With 80 to 240 ms it still FAILED,** in its one run, on a crowded machine. One write of 1,528 outlasted a cut of 135 s: a contended link, whose first five attempts timed out, and whose sixth took 9 s.
The record does not say whether those five went to the gateway that was cut off, or kept losing races. Two promises were never put to the test, and no other was broken.
That an append takes about nine fsyncs' time under this load is the product's cost, and is unchanged.

## With fewer fsyncs in a row

The test ran twice more with 80 to 240 ms added to each `fdatasync`, on four busy cores.

| | "keeps serving" | other promises |
|---|---|---|
| log, marks and witnesses one after another | **FAILED** for 4 writes of 513, all renames of contended names. The longest took 120 s, in 19 attempts | none broken; "long files" was never put to the test |
| all three at once | held for all 665 writes | all held |

In the first, the median delete took 1.1 s, the median rename 6 s and the median link 11 s. By reading, that outgrows three fixed times. A transaction first asks for 2 s, after which any rival may abort it.
A barrier lasts 4 s at most, which is less than one attempt. And the test's client hangs up after 5 s, whereupon its next request has forgotten how long the last one needed.
Those times are unchanged, so slower disks will bring this back, and the second row is one run. The next thing to try is that a gateway derives the first two from what its commits have lately taken.

## Since both times follow the commits

[A later fix](often-replaced-name-starves-its-links.md) derives them from the usual commit. Three simulated clients then renamed, linked, deleted and wrote three names through two gateways, 180 times, with two seeds for each row:

| each fsync | a commit | the mean write | the longest | failed |
|---|---|---|---|---|
| 10 to 30 ms | 0.04 s | 0.3 s | 2.1 s | none |
| 80 to 240 ms | 0.3 s | 2.6 s | 15.5 s | none |
| 240 to 720 ms | 0.9 s | 8 s | 33 s | none |
| 0.5 to 1.5 s | 3 s | 20 s | 94 s | many |

So the longest stays at 30 to 65 commits, and no fixed time shows. In the last row most failures were of shards that had lost their panels. These clients never hang up, and no real cluster was run.
