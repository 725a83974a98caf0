# The event loop

## The problem

A gateway gave each connection a goroutine. At 100,000 appends a second and more, thousands of connections are in use, and that cost in three ways:

- Each append took two goroutine wake-ups, a read that found the socket empty, and a cold stack.
- Each collection scanned all stacks. With 7,000 idle connections it made requests assist for 30 to 75 ms.
- The watcher that dates unread bytes asked the kernel about every connection that had a request in progress, every 50 ms.

A prototype had shown the gain with a second parser and handler, which knew four headers and nothing of timeouts, pauses or TLS.

## The design

**One server, cut into steps.** A session is a chain of small functions (`httpserver/session.go`). A goroutine takes them, or a worker of the loop.
In the loop a read fails where it would wait, and a write keeps what the socket does not take. Before a step that may block, the session gets a goroutine again.
So the parser, the checks, the limits, the dating and the answer exist once. TLS needed no code of its own, since `crypto/tls` takes a timeout of a read as temporary.

**One handler, cut in two.** `Begin` and `End` never block, and `Retry` does whatever is left (`httpapi/append.go`, `files/begin.go`). `Begin` never declines:
if something would have to be waited for, `End` asks for `Retry`, which starts where `Begin` has stopped. So the server needs no way to take a request back.

**A socket moves between two pollers.** Go's poller would wake a thread for each arrival, whether or not a goroutine waits. It cannot let go of a descriptor,
so the socket goes on under a copy. It moves back by itself when a read or a write first has to wait. A short read is thus served by a new goroutine, without any move.

## What each change gains

The gateway's CPU for an append, at 20,000 a second without reads. The whole cluster and the driver shared four hyperthreads of a busy machine, with data in memory.
The first three rows alternated, and so did the last three. Every row includes about 8 µs for primed staging.

| | µs, three runs |
|---|---|
| a goroutine for each connection, and the ordinary handler | 62, 63, 68 |
| `Begin` and `End` on those goroutines | 61, 53, 65 |
| the loop | 54, 47, 48 |
| the loop again | 46, 47, 48 |
| the loop, without naps | 49, 46, 46 |
| the loop, over HTTPS | 73, 50, 52 |

- Naps gain nothing that shows here, where the cores are full and arrivals gather anyway. A bare server with cores to spare went from 11.9 to 9.5 µs with them, so they stay.
- Over HTTPS all three runs stalled for 3 s. The program without the loop did so too, at 15,000 a second. Probably the driver dials thousands of connections after a hiccup, and their handshakes fill the four cores. That was not looked into.
- At 500 and 5,000 a second the loop changes neither CPU nor latency beyond the noise.
- With 7,000 further idle connections at 12,000 a second, in two pairs of runs, assists fell from 30–75 ms a collection to 0–1 (once 32), the p99 from 41 and 35 ms to 29 and 20, and memory from 780 to 580 MB.
- Of 7,000 appends from curl with an expiry, from Python with conditions and a digest, and from the Go client, 6,994 were begun in the loop, and two needed `Retry`.

**Ending before beginning.** With one queue for arrivals and replies, a gateway that is behind has a request in progress on every connection.
An append then cost half as much again, probably in misses of the caches, so the gateway never caught up. Now replies go first, and the backlog stays in the sockets.
With 70,000 a second offered on the four cores, an append took 39 and 50 µs where it had taken 53 and 63. That trial took the latest reply first; the final form, which keeps their order, took 46 in one run.

But the shedder then no longer sees the queue, and would refuse nothing in a surge. So the loop tells it how many wait, and for how long (`Shedder.NoteBacklog`).
Behind that queue the keys' shares are those of the last few thousand requests. Going by the few in flight refused a quiet key during another's flood.
In the shedder's model a queue that is served by priority also rings for a while after a surge, if nine tenths of the work come after the reply. With the third that the profile shows, it does not.

## What failed, or was left

| | |
|---|---|
| `task.Batcher` as the loop's queue | It collapsed at 100,000 a second: 18,000 got through, on one core. Each of its workers starts the next. Under a node's timer slack, a goroutine that a busy one has started probably waits a millisecond for an idle thread. Four cores did not show it, nor did a benchmark with its clients in the same process. Now whoever queues starts the workers, and they last |
| Pacing the collector by goroutines | Without them a busy gateway looked idle, and collected every second. It counts connections too |
| A full `small_writes` | At 6,900 appends in progress, `Begin` left a seventh of them to `Retry`. The limit now holds more than the usual number of connections |
| Accepting, and serving short reads, in the loop | Not built. The goroutine of a read costs a few µs, and there is one for a hundred appends. A read waits for a shard and for stores, so it would need halves of its own |
| A head without a copy | Not built. It is the one allocation that the handler has left, of about 220 bytes. Every string of a request would point into memory that is used again |
| Several loops, each with its own sockets | Not built. One queue balances itself, and follows the number of threads. Its lock takes 0.3 % of the gateway's CPU at 100,000 a second |
