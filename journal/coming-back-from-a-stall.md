# Coming back from a stall

**The problem.** After a stall of the disk or the host, [a gateway stayed ten seconds behind for minutes](what-bounds-the-rate.md), with 1.3 GB of reads, under a load that it had carried before.
And in a surge its 429s took seconds.

## A read grew while it waited

On five cores, `bench appends --rate 11000 --skew 1.5 --reads 0.02` with the meta nodes paused for 2 s showed the same: 4 s behind to the end, 1.3 GB, and twice the gateway's usual CPU for an append.
A dump had 352 reads waiting for one of the four turns at a long layout, and 441 for a fetch.

Such a read asked for its layout anew when its turn came, from its first byte to the file's *new* end. At 60,000 appends a second the busiest log grows by 8,000 extents a second. So a tail of 16 KiB that had
waited 5 s became 40 MB, held its turn for longer, and made the next read larger. That kept itself going, and took the CPU that the writes needed to catch up.

**The rule: waiting adds no work.** A read that has waited keeps the version that its first lookup found, and fetches the layout of only that range. Appends and repacks leave those bytes as they were.
If the file was rewritten or replaced, the read takes the new version, as before.

By itself, in that test on five cores, the rule had appends back at a median under 110 ms after 2 and 8 s, and the gateway at 91 and 104 µs an append against 177. The machine was busy, and other runs differed much.
On 32 quiet cores, at 72,000 a second with `--skew 1.4` and the meta nodes paused for 3 s, one run each:

| | appends have caught up after, s | the p99 of reads, 12 s after the pause, ms | server CPU an append, µs |
|---|---|---|---|
| 34f6e228 | 4 | 3,637 | 347 |
| with all of this page, and short records compressed | 4 | 34 | 207 |

So with cores to spare the appends always came back, and only the reads did not.

*Tried and removed:* [fetching one scattered window at a time](reads-that-yield.patch) while writes are behind. With a pause of 2 s, appends caught up no sooner, and reads after 12 s instead of 4 (one run each, on a busy host).

Judged on paper: more turns would only move the queue to the shards. Refusing reads sooner would fail requests that the cluster can serve. Giving the driver's reads an end would have hidden the fault.

## A backlog passed for a surge

On 32 cores at 60,000 a second, after the stores were paused for 3 s, 56,838 appends got 429 while the gateway was catching up at twice that rate. That alone fails a run of five minutes.
[A pause is told from a surge by counting](surges.md) the requests since the queue began. But the backlog waits in the clients, so one prompt sample of 50 ms ended that count.
What is missing is now carried over, until it has come or the clients have sent no more than usual for a second or two.

## A refusal cost more than an append

A refused write leaves its body unread, and an answer in the middle of a body is [held back](clients-that-do-not-wait.md). So each 429 took two timers, a deadline, a copy and a look at the socket, though its body lay whole in the buffer.
Such a body is now skipped first. These are single runs of `--duration 30s --surge 10s --quick` on 32 cores. The change was not timed apart from the others.

| | rate | got through | 429s: median, p99, ms | normal after, s |
|---|---|---|---|---|
| 34f6e228 | 72,000 | 112 % | 430, 1,327 | 3 |
| now | 72,000 | 138 % | 7, 76 | 1 |
| now | 62,000 | 188 % | 24, 406 | 1 |

**The aim of 50 ms is still missed.** At 62,000 most refusals fell in one early second, probably while the driver opened its connections.

**A gateway that was saturated before sees no surge.** At 85,000 a second, while the host withheld five cores, it could take only 93,000. The rest waited in the driver, nothing was shed, and 7 s of backlog shrank by 0.06 s a second.
From inside, that looks like slow disks, which must not be shed. It was [mended later](surges.md#the-second-shedder).

## New connections

A throw-away test had 4,000 connections send their first append at once, half of them to eight names, on five busy cores:

| | until the last answer, ms |
|---|---|
| as it was | 1,218, 1,045, 1,305, 1,229, 1,104 |
| a gate that wakes a waiter, but is never handed to it | 1,465, 1,334, 1,423, 1,675, 1,713 |
| **searches that compare hashes, end early, and ask the kernel only when that can matter** | 892, 841, 1,042, 1,002, 1,105 |
| both | 460, 781, 936, 975, 1,062 |

The gate was left out: dumps showed a convoy, but the work under the mutex is the bound. Sharing one look at a client among appends gained another tenth, too little for a change to the order of requests.
**So such requests still wait about a second.** No others wait for them.
