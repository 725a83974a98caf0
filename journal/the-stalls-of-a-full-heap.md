# The stalls of a full heap

**The problem.** At 90,000 appends a second, [a third of the ten-second stretches had a p99 over 100 ms](rebuilding-the-paths.md), more of them as the run went on, with a quick disk.

**How it was found.** The first run with [the breakdown](where-the-time-goes.md) listed page faults or collections of the meta nodes or the gateway beside nearly every stall. Two runs of
`appends --rate 100000 --duration 120s --rotate 50s --quick` followed each other on one machine of 32 cores, eight of them the driver's:

| | p50; p99, ms | stalls | the leader: cores collecting; faults a second | meta nodes, µs | stolen |
|---|---|--:|---|--:|--:|
| as it was | 22.5; 87 | 17 | 0.37; 7,047 | 56 | 0.09 |
| `GOGC=400 GOMEMLIMIT=100GiB` | 21.0; 42 | 9 | 0.02; 2,881 | 44 | 0.02 |

**The cause.** A meta node's live heap reaches 700 to 830 MB within a minute, and its limit was 960 MiB. So the leader collected 1.6 times a second. And Go returns memory from 95 % of a limit on,
while it fills the heap to about 97 %. So each cycle gave back pages that the next one faulted in again, as small ones. The gateway's percentage followed the last second's allocation, and each fall
of its goal by a tenth returned memory too. On these virtual machines a first touch took up to 2.6 ms for each MB, and 8.6 ms for one huge page.

**The change** (`node/collector.go`).

- A meta node gets up to 1 GiB more, by the size of its hot files. They measure a lasting load, and are dear to scan.
- The pacer aims at a size, which falls by half in a minute at most and stays a fifth below the limit. It sets the percentage again after each collection.

| the leader | cores collecting | faults a second |
|---|--:|--:|
| 12 % below the limit, at 120,000 a second | 0.06 | 5,535 |
| 20 % below, at 130,000, with the meta nodes' other changes | 0.08 to 0.11 | 531 to 893 |
| the same in five minutes at 95,000 | 0.06 | 2,222 |

The two parts were not timed apart. The price is memory: the cluster's peak was 9.3 GB at 95,000 a second, against 6.9 at 90,000.

*Rejected:* a limit of 1.5 times what is in use. A node with 650,000 idle files has 500 to 620 MB live too, and must stay under 1 GiB.

*Wrong guess:* that a margin of 12 % would do. The limit also counts the gaps between objects, and the percentage may be 5 % off.
