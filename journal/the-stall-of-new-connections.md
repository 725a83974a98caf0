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
