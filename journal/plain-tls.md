# Plain TLS in place of gRPC

At 5,000 appends a second, gRPC's writer goroutine alone had 10 % of the servers' CPU, and Go's scheduler and futexes had much more.
A small message passed from its sender to our outbox's goroutine, on to gRPC's writer, and at the other end from gRPC's reader to
ours. Quarry already packed its own records into one gRPC stream, so all that gRPC gave it was dialling, pings and flow control.

Now the sender encrypts into a buffer below TLS and makes one write that cannot block. A goroutine is started only for what the
kernel does not take. The goroutine that reads a record handles it, unless it is a call, whose handler may block.

## What it gained

An otherwise idle 32-core AMD EPYC, old and new alternately, all three runs of each. The commands are
`scripts/bench.sh appends --rate R --duration 5s --quick` (3 s at the lowest rate) and `scripts/bench.sh large`. The runs are too
short for repacking, so the CPU is that of the append path alone. Every answer was right.

| | gRPC | plain TLS |
|---|---|---|
| 300 a second: median in ms | 3.44, 3.78, 3.78 | 3.01, 3.66, 3.22 |
| the same: server CPU an append in µs | 4,699, 5,094, 4,983 | 3,825, 4,842, 4,208 |
| 5,000 a second: median | 5.44, 5.34, 5.38 | 4.83, 5.18, 5.25 |
| the same: CPU | 1,138, 1,106, 1,126 | 905, 1,032, 1,021 |
| 50,000 a second: median | 12.4, 11.6, 11.3 | 9.3, 10.4, 11.1 |
| the same: p99 | 32, 22, 23 | 17, 21, 22 |
| the same: CPU | 225, 214, 203 | 176, 187, 196 |
| large puts, MB/s | 1,055, 808, 883 | 930, 863, 839 |
| large gets, MB/s | 4,247, 3,916, 4,446 | 5,075, 4,795, 4,717 |

So an append costs 9 to 16 % less CPU by the medians, gets are 13 % quicker, and puts are as before within their wide range.
The program shrank from 50 to 39 MB. The package did not shrink: it has about 1,530 lines against 1,490, because it now does
its own dialling, heartbeats and cancellation.

`BenchmarkCall` on eight cores of a busy machine, two runs each, shows where the gain is. It counts the CPU of both ends.

| CPU a call | gRPC | plain TLS |
|---|---|---|
| 128 bytes, one caller | 102–106 µs | 23–59 µs |
| 128 bytes, 256 callers | 12–13 µs | 11–13 µs |
| 64 KiB, 16 callers | 164–198 µs | 171–180 µs |
| 4 MiB, one caller | 10.0–10.8 ms | 6.6–6.7 ms |

With many callers on one connection nothing was gained. With 16 callers of 64 KiB the calls a second even fell, by 14 % in one
run and by half in the other, perhaps because one goroutine now both decrypts and allocates.

## Decisions

**Heartbeats, not pings.** gRPC's pings overtake data. Here a ping would wait behind a large record, so that a slow link would look dead.
Instead each end sends a heartbeat and expects bytes of any kind (`TestQuietAndSlowConnectionsStayUp`).

**Bulk calls share the code of small ones,** with a record that cancels a call. A connection for each bulk call would have been
simpler still, but every hedged read that is given up would then cost a handshake. It was not built.

**A full server refuses instead of pushing back.** A reader that stops reading would also stop the cancellations that could make room.
So bulk calls wait for one of the server's 256 turns in its memory, up to 128 MiB a connection, and further ones get `ErrNotSent`.
The first version kept a call's turn until its reply was queued, so that one frozen gateway could have held all of a store's turns.
Reading the code showed that, and `TestAPeerThatTakesNoRepliesLeavesTheServerToOthers` failed until it was mended.

**A packet still costs two reads,** the second of which finds nothing. Go forgets that a socket is ready at the start of each
read, and an end of file that came with the last bytes is not announced again, so leaving that read out could miss data or a
peer's death. All reads together, those of HTTP included, take 2.5 % of the CPU.

**Each record's body is one allocation,** because a handler may keep it. Bodies of 16 KiB and more come from the pool on both lanes
now, so the batches that a store appends make no garbage.

## What did not pay

These were measured in the same rounds as the table above, and none lies clearly outside the plain transport's range.

| server CPU an append in µs | 300 a second | 5,000 a second |
|---|---|---|
| plain TLS, as kept | 3,825, 4,842, 4,208 | 905, 1,032, 1,021 |
| a batch's three copies written with callbacks, and no goroutine for each | 3,853, 4,311, 4,024 | 950, 958, 1,137 |
| socket calls that Go's scheduler is not told of | 3,583, 3,998, 4,704 | 882, 950, 1,022 |
| an fsync that gives up its processor at once | 3,888, 3,891, 4,531 | 914, 924, 1,054 |
| both of the last two | 3,787, 4,026, 3,953 | 998, 959, 1,065 |

- The callbacks (commit 5c9c8f1) save three goroutines a batch. That did not justify a third method on every `rpc.Network`.
- The other two (commit df162e1) aim at the runtime's monitor thread, `sysmon`, which has 13 % of the CPU at 5,000 a second: it wakes
  many times during each fsync. In profiles on a busy machine they cut its share to between 5 and 8 %, and with the changed fsync the stores alone
  took 5 to 23 % less. But the total did not clearly fall, and that fsync needs a `go:linkname` into the runtime. Longer runs might show a few per cent.
- A new goroutine for each call (commit caa0ffc) would have saved 60 lines. Growing stacks then took 3 % of the CPU instead of 1.3 %, so the reused workers stayed.

## A test that could not fail

The first test of a full socket used large requests, whose end is always written by the helper goroutine. It still passed when
the sender's own write was made to block, and when the rest of a partial write was sent from the wrong place.
`TestSendingGoesOnPastAFullSocketAndLosesNothing` fails for both.

## What is left in the gateway

At 60,000 appends a second the gateway now takes more CPU than the meta nodes, 92 µs an append against 74, and as much as on eca90d5. One profile of eight seconds
(36c1778, AMD EPYC) shows why the transport could not change that. Calls to other nodes are 9 % of the gateway. Serving HTTP connections is 70 %, of which Quarry's handler is 25,
reading and writing the clients' sockets 24, and the rest of `net/http` about 21. So even a server library that cost nothing would save a tenth of the cluster's CPU, and none was tried then. [Three were tried later](the-gateways-cpu.md).
