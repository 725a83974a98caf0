# Admission

**The problem.** A gateway had six kinds of limit, and none knew about keys. 256 appends that announced 1 MiB and sent a byte a minute
gave every other key 429, also after their key was revoked. 16,500 idle follows locked the operator out. Nothing bounded listings, or
connections without a token. All of that was reproduced before the change, with the benchmark below.

## Sharing without taking back

One key must be able to use most of a gateway, because most clusters have one busy key. Yet a second key must get in at once, while the
first sits on what it has. Only the last of these options was built; the others were judged on paper.

- *Equal fixed shares* waste most of a gateway when there is one busy key.
- *A fair queue alone* helps only if the holder gives something back, and a stalled client never does.
- *Breaking off the hog's requests* gives exact shares. But it turns a 429, after which nothing has changed, into a broken connection with an unknown outcome.
- *A dynamic threshold*, as in the shared buffers of switches (Choudhury and Hahne): a key may hold four times what is free. Each further key
  leaves a fifth of the rest, so four would leave 0.2 %. The last eighth is therefore kept for keys that hold under 1/256. The first key gets 70 %, the
  second 14 %, and over 30 get something. An uncontended claim and its release take 57 ns and allocate nothing.

The price is that one key now gets 10,000 requests in progress, where it had 16,384 on each API, and 180 MiB of each 256.

**Bodies grow as they arrive**, from 17 KiB by factors of four. Half-arrived bodies can then hold everything and all wait for more. Refusing a
body that cannot grow would end that, but would refuse bursts that fit within the 2 s wait. Instead a limit counts how much belongs to waiting claims,
and when that is all of it, the largest goes on. So a limit can be exceeded by one body.

## Connections

A new connection has no key, so a limit that refuses it would refuse the operator too. Every connection is accepted, and an idle one is closed: the oldest
of whoever has the most. Connections of different weights are kept apart, because where all clients have one address, heavy unfinished
headers would otherwise push out the operator's new connection within some 800 arrivals.

A head of 30 KiB in tiny lines took about 20 times that in net/http's maps. Counting the bytes since the last request is not enough, as the next head
may have come along with that request, in a buffer of net/http or of TLS. So a head that needs a second read is charged for all that its connection has received, up to 32 KiB.

## What went wrong

- I took the lifting of the idle deadline as the sign that the next head had begun. This Go sets the header's deadline there instead, so such heads
  were not charged. The test that was written for it failed.
- A revoked key first failed *any* interrupted read, including the one that net/http itself interrupts after each request. The connection lived on with a cancelled
  context, and another key's follow on it got 503. `TestALinkCarriesNoRightToAnotherBucket` showed that in about one run of seven.
- The log first named the key that held the most when the line was written. By then the attack was over, and it named the bystander.
- With limits alone, 8,000 followers of one growing file gave the other key a p99 of 344 ms, and 8,600 idle ones took a meta node to 630 MiB. With one
  waiting call for each file, that became 103 ms and 98 MiB (both on a busy machine).
- My first `expiry-flips` did not hurt the old servers at all: 4 million flips, and a p99 of 30 ms. The file began as permanent, so no flip had a hold to raise. Now it
  begins with an expiry, and each far expiry is later than all before.
- `idle-connections` first showed a p99 of 434 ms, and 235 ms on the old servers. That was the driver: past 14,000 sockets Linux searches long for a port. With
  a port range set on the attacker's sockets, the driver's own lateness fell from 222 ms to 8 ms.

## A gateway that is short of CPU

In a run of all tests at a load average of about 100, `unfinished-headers` took the gateway to 4,017 MiB, and the other key's dials timed out. The same test
failed at once with the gateway confined by `taskset` to two cores, beside two busy loops. There were two causes.

**Parsing crowded out accepting.** The lobby bounded the memory of long heads, but not their cost. Each one that it closed came back and was parsed again. The dials
that timed out point to the one goroutine that accepts falling behind all those that parse, until the kernel's queue was full. Now a head's bytes beyond the first 4 KiB are parsed in turns, one at a time and fairly between addresses.
A turn begins after a read and ends at the next read or write, so a client cannot keep it. A connection that loses its seat stops waiting, so its memory does not outlive its charge.
The price is that an honest long head, or a large first TLS record, queues behind an attacker at the same address.

**Garbage had no bound.** `GODEBUG=gctrace=1` showed about 900 MB live and a heap goal of 2,500. On a starved machine collections look dear, so the pacer allowed more headroom. It also sets a
percentage only once a second, and 400 % of a heap that has meanwhile grown to 800 MB would explain the 4,017 MiB. A gateway now has a soft memory limit, which the runtime applies at once. A fixed one
would make the collector run without pause when the limits are honestly full, so it rises with what is in use.

| confined to two cores with two busy loops, one run each | peak, MiB | the other key's failures |
|---|---|---|
| before | 2,430 | 88 of 592 |
| a memory limit alone (`GOMEMLIMIT`) | 1,535 | 169 of 535 |
| turns alone | 1,786 | 0 |
| both | 1,402 | 0 |
| one core: before | 2,488 | 78 of 590, and one of the operator's |
| one core: both | 1,525 | 0 |

Two options were judged on paper only. Keeping a head unparsed until it is complete would be cheaper still, but the connection lies below TLS and cannot see where a head ends, and
a flood of complete heads would remain. Accepting more slowly would keep out the operator too. I had expected that closed connections which had not yet ended held most of the memory; the live heap was too small for that to explain it.

**Stalled readers of a long layout.** In the same run `TestLongLayoutPassesThroughBoundedMemory` took 382 MiB, against a limit of 351. A heap profile showed windows first and layouts second. A reader held five windows, as
the one being sent was not counted among its four, and two decoded pages of 4,096 extents. It now holds four windows, and pages of 512. The peak went from 282 to 299 MiB (four runs) to 206 to 224 (three), and on two cores
with a busy loop from 343 to 219. My first version cut the first page short in place; the scan went on from its new end, and that test failed with a broken read.

## The runs

`scripts/bench.sh attacks --keep --attack NAME --duration 20s` (30 s for `layouts`), each on a fresh cluster, on an otherwise idle machine of 32 cores. `QUARRY` was
the old or the new program, and `DRIVER` the new one. One run each. The other key sends 1,000 appends and 1,000 reads a second, 40,000 requests in 20 s; the p99 is the
worse of the two kinds, counted from when a request was due. Memory is the most that the status showed, sampled each second, in MiB.
"After" also has the bounded commands, cheaper listings and load shedding that were built at the same time.

| attack | failed, eca90d5 | after | p99 ms, eca90d5 | after | gateway, meta node: eca90d5 | after |
|---|---|---|---|---|---|---|
| `dripping-bodies` | 16,067 | 0 | 2,089 | 7 | 762, 87 | 102, 113 |
| `unfinished-bodies` | 17,372 | 0 | 2,089 | 8 | 793, 84 | 669, 115 |
| `idle-follows` | 34,964 | 0 | 320 | 12 | 976, 930 | 717, 113 |
| `busy-follows` | 0 | 0 | 365 | 31 | 693, 651 | 718, 179 |
| `stalled-reads` | 795 | 0 | 1,983 | 23 | 1,941, 110 | 1,116, 114 |
| `listings` | 0 | 0 | 975 | 13 | 1,968, 625 | 114, 273 |
| `unfinished-headers` | 0 | 0 | 33 | 28 | 2,143, 109 | 1,109, 115 |
| `layouts` | 0 | 0 | 541 | 12 | 1,088, 807 | 422, 739 |

Before, the operator failed 19 of 22 times under `idle-follows`; after, never. The attacker pays: it got 1,294 pages of 10,000 names instead of 5,205, and 53 layouts instead of 234.

Four attacks were measured only after the change, and on a machine that others kept busy (a load of about 80 on 32 cores), for 15 s or, the first, 10 s:

| attack | failed | p99 ms | of that, the driver's lateness | gateway, meta node |
|---|---|---|---|---|
| `idle-connections` | 0 (idle machine, old driver) | 52 | 8 | 780, 115 (likewise) |
| `expiry-flips`, 400,000 pieces | 0 | 30 | 3 | 475, 666 |
| `batch-flood` | 0 | 80 | 6 | 345, 775 |
| `append-flood` | 0 | **159** | 54 | 691, 765 |

`append-flood` misses the 100 ms. Its 109,000 appends a second are ordinary requests, and nothing shares the gateway's cores between keys ([since mended](surges.md#one-keys-flood)).
The present `expiry-flips` was not run against eca90d5; [bounded commands](bounded-commands.md) has such a run with another driver.

**The ordinary path.** `scripts/bench.sh appends --rate 50000 --duration 30s --quick`, three runs each in turn: the gateway took 100.0 µs an append at
eca90d5 (96.7 to 106.4) and 103.8 after (103.0 to 105.9).
