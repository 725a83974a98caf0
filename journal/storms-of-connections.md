# Storms of new connections, and leaving a gateway

**The problem.** Over HTTPS, loads stalled for 3 to 4 s at their start and after any hiccup, also [on separate machines](one-cell.md). While all of a pool's connections are busy it opens one for each further request.
A handshake costs each end some hundreds of µs. In the gateway thousands of them were runnable at once, and a worker of the loop that yielded went behind them all. So the hiccup lasted, and brought more.

**The changes.**

- The gateway computes one handshake at a time for each four threads. It uses the turns of long heads, and takes one only when a record of the dear part is whole, since Go reads a hello in pieces. It skips a client that has left.
- The Go client and the driver space out their dials (`balance.Dials`), the more so the more are under way. A request takes whichever connection is free first, and a dial that nobody wants any more is dropped.
  The client also kept only 256 idle connections, so with more callers it closed and dialled after every batch of answers. That was found by reading, and the client itself was not timed.

Two cores for the gateway, two for the other nodes and three for the driver, on a busy machine, with `up --https` and `bench appends --rate 15000 --size 200 --duration 14s`. The meta nodes were paused for 0.5 s. One run each:

| | p99 of the first second, ms | of the worst second | normal again after, s | failed |
|---|---|---|---|---|
| before | 4,227 | 4,227 | 11 from the start, with the pause within | 0 |
| turns alone, with the old driver | 42 | 11,534 | not within 7 | 11,675 |
| turns and spaced dials | 70 | 610 | 2 | 0 |

With turns alone the connections that exist go on, and the median of the worst second was 1.1 s. But a request of the old driver waits for its own handshake, behind thousands, and gives up after 5 s.
**So a pool that storms still hurts itself.** An earlier set of these runs is void: all three were 3 to 10 s behind, and the gateway got about half of a core.

*What failed:* spacing alone, at 2,000 a second. Those handshakes took two of the driver's three cores, and a request that had won a turn waited seconds for its handshake while other connections were free.

Judged on paper: a fixed number of dials at a time would give only 80 connections a second over a long link. Session tickets are off for another reason (`config.PublicTLSConfig`).

## Leaving a gateway

The client [took 1.5 s](clients-and-gateways.md) to leave a frozen gateway, and never left one that ran but was cut off, as that answers `/healthz`. It now suspects one after 100 ms, and asks `/readyz`.
It waits 250 ms, or four times as long as the other gateway's probe or this one's usual answers take, so that a slow link is no silence. In an election neither gateway is ready, and the request stays.
This was timed only on a test's clock (`TestAnAppendLeavesOnlyAGatewayThatAloneIsNotReady`).

The price: the driver follows the same rule but never repeats, so with several gateways a stall of 0.4 s now fails the requests that wait there.

Not built: a 503 at once for the writes themselves. A gateway cannot tell that it is cut off from an election, in which a client with one gateway is better served by waiting. `/readyz` also does not see stores that are out of reach.

## A driver that stays behind

With three cores at 55,000 a second, the driver stayed behind after a pause of a second. Its queue was its own: 4,600 to 7,500 sockets held unread answers, and under 400 held unread requests at the gateway.
Each request that waited for a connection made a context and queued for the turn to dial, which with the dials took 18 % of its profile. Now one goroutine dials for each gateway, and a request waits on a channel.

At 45,000 a second, in two pairs of runs, the driver took 49.4 and 45.4 µs an append before, and 46.6 and 42.5 after. The median was 3.6 and 1.2 s before, and 3.3 and 0.35 after; the host withheld cores in the first pair.
**That is no cure:** a driver of three cores is too small for such rates, and has no room to catch up.
