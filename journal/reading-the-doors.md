# Reading the doors against their contract

The doors, the client and the command line were read in full, and about 170 doubtful requests and commands were tried on
a running cluster. None lost a byte. What they found was nearly always a part of a request that was silently ignored.

| found | now |
|---|---|
| `?follow` and `?layout` ignored conditions, so a follower with `Quarry-If-File-Id` could get a rotated log's successor | 412 or 304, as any read |
| `POST /v1/keys?buckets=logs` made a key for all buckets; JSON after the first value was dropped | 400. All paths share one table of routes, where there were three routers |
| `DELETE /v1/buckets/logs` got 404, which reads as "it is gone" | 405 |
| a link with `If-None-Match: *` onto a taken name got 409 | 412. `KeepDestination` was a second way to say `DestinationConditions`, and went |
| a put with a failing `If-Unmodified-Since` replaced the file | 501 |
| a put that announced 3 TiB was taken in until it passed 2 | 413 at once |
| the client sent no idempotency key for `WithIdempotencyKey("")`, nor for buckets, and still repeated the write | each has one |
| the client did not ask again for JSON that broke off, and took a line break in a token for an outage | it does, and does not |
| `quarry append` of nothing succeeded without creating the file, even in a missing bucket | it makes an empty append |

## One pool of buffers

`files` had three global pools, and now has one on its Service. The first try took every buffer from it. Its sizes double, so
a put of 4.4 MiB got 8.5. A gateway's peak memory, by the end of 32 such puts at once and their reads, in alternating runs:

| | MB |
|---|---|
| three pools | 759, 651, 629; later 671, 672, 624 |
| one, for everything | 809, 750, 828 |
| one, but a body shorter than a chunk is allocated as before | 687, 683, 622 |

The last stayed. The gateway's CPU for 80,000 appends was 7.8–12.4 s before and 8.1–11.5 s after, and for 4 GiB of large
reads with their puts 8.7–10.2 s and 8.8–9.7 s. The machine was overloaded, so that shows only that no large cost came in.

## The watch for a hang-up

`patient` tells net/http's watch from other reads by its size, one byte, which looks like a fix at the wrong depth. Two others were
thought through, and neither was built. A flag set at the body's end races with the watch, which net/http starts inside the last
read. Holding back the last byte fails because nothing below net/http knows whether it has buffered it. Only another HTTP server
would do, and [that was ruled out](the-stall-at-each-checkpoint.md). So the rule stays, in `patient/hangup.go`, with a test that fails if net/http changes. (It went with [a loop of our own](the-gateways-cpu.md).)

## versitygw again

Still 271 of 687 by code. The guess that a few wrong codes cause many failures was wrong: most need locks, ACLs, tags or
users, and the rest differ in ones, twos and threes, mostly on purpose. Showing checksums in the list of uploads was tried
and taken out again: the listing's records came without them.
