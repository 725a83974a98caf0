# The stall of new connections

**The problem.** At 70,000 appends a second, [appends stalled for up to a second](two-rounds.md#a-stall-that-the-short-runs-hid), mostly 30 to 40 s after the start.

**How it was found.** A run recorded each node's CPU, the collections, the swaps and a bystander's fsyncs for each second. The same stall came in the first seconds of a load,
before any repack, with fsyncs of 7 ms at most and idle meta nodes. In an execution trace of the gateway during one (`/debug/pprof/trace`, then `go tool trace -pprof=sync`),
86 % of all blocked time was at the mutex of the client's [line](order-of-requests.md), and 13 % in waiting for stores and shards.

**The cause.** Every append took that mutex twice. The first request of a new connection took it dozens of times, and under it looked at up to 1,024 turns twice and made up to 32 system calls.
The driver has connections for 50 ms of its load, and opens more beyond that, as any pool does. So a delay of 50 ms, from the first wave of repacks or a cold heap, brought thousands of first requests,
which slowed all appends, which brought more. The wave was the trigger, and not the cause.

*Wrong guesses:* the leader's buffer, Pebble's memtables, the gateway's threads, the collector's limit, writeback, and an overflow of the listener's backlog.

**The change.** An append that waits for no write no longer touches the line. It stands aside with its rank, and a later write calls it in if one of their two clients does not wait (`httpserver/aside.go`).
So the rules of order exist once, as before. `TestAnAppendOnAKeptConnectionPassesALineThatIsHeld` holds the mutex while it appends.

Considered: an index by name inside the line. That shortens the searches, but leaves all appends of an address behind one mutex, and behind whatever is done under it next.

That ended the feedback. On an idle machine 70,000 a second then ran without a failure, but 100,000 had a median of 71 ms, and fell 4 s behind in [the wave](levelling-repacks.md).

## The next convoys

Further traces, at 90,000 and 100,000 a second on a busy machine, each showed one more mutex. First `tcp.Watcher`'s had 87 % of all waiting for locks: every millisecond, all running requests queued
to note that the process runs. Now one does. Then a request waited 11 ms on average at `flow.Limit`'s, which is held for a fraction of a microsecond.

The family is this. Go's mutex does not spin while other goroutines are ready, and once one has waited for a millisecond it is handed from waiter to waiter. A holder that the kernel preempts starts that,
and at 100,000 requests a second, with a dozen locks each, it never ends. So the locks that every request takes are now a `task.BriefMutex`, in the driver too. One run each, at 100,000 a second, on a machine that others used too, and by different amounts:

| the mutex | median, ms | mean wait of those that had to sleep, ms |
|---|---|---|
| `sync.Mutex` | 3,981 | 17 |
| spins, then queues, and newcomers may pass the queue | 356 | 190 |
| **spins, then sleeps and tries again, without a queue** | 21 | about 1 |

*Wrong guess:* that a queue drains if newcomers may pass it. It let 30,000 through a second, and as many spun in vain. It also hung tests under `synctest`.

## What is left

**The first requests of thousands of connections that are opened at once still take up to a second,** though no others wait for them. In a test server on eight cores, 4,000 new connections each sent one append,
half of them to eight names. Five runs each:

| | the slowest, ms |
|---|---|
| as it is | 323 to 681 |
| the kernel is asked about each earlier client once, and not by each later request | 279 to 449, and 301 to 682 with a profiler |
| and a first append steps aside once its body is in | 319 to 587 |
| the first of these, with a `BriefMutex` for the line's gate | 1,583 to 1,908 |

None was kept. The last shows that a `BriefMutex` suits only short holds. Half of the wait is for the mutex, under which the search takes 60 µs, and half for the heads and bodies of earlier connections.

## A crowd at a brief mutex

Each waiter looked 10,000 times after every sleep of at most 4 ms. For 10,000 waiters that is about twelve cores, and under the race detector far more:
the tests of `base/rpc` stood for 16 minutes with 10,145 goroutines in `Lock`. Now a spin ends after 5 µs, nobody spins among 64 or more waiters,
and the longest sleep grows with their number. Those tests then took 32 s. The change was not timed by itself.
