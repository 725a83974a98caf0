# One read for all followers

**The problem.** The followers of a file shared the call that waits for a change, but each then fetched its own layout and its own bytes. 5,000 followers of 50 files with 1,000 appends a second
took all of five cores, and raised another client's reads from 3 to 480 ms.

| option | why not, or why |
|---|---|
| A cache of chunks | Each follower would still ask the shard for its layout |
| One call for all who wait at the same offset | Followers that have come at different times never meet at one offset of a busy file |
| A task for each file that writes to all | A slow client holds up the others, and the task works under no key |
| **A feed of pieces, which the first follower that wants more extends** | Any offset within the last second is served from memory. Each follower checks its own key and writes to its own client. Whatever is unusual sends each to the shard, so the ends of a follow are decided where they were |

A piece ends at the end of a version. With pieces of a fixed size, an overwrite or a delete could end a follow in the middle of an append. So an addition of over 16 MiB is not shared.

Sharing leaves one write to a socket for each follower and piece, which here would be 100,000 a second. So feeds pause between their rounds: 8 ms with 1,000 followers of busy files,
200 ms with 5,000, and at most 400 ms. A first rule, 40 µs for each follower, cost a moderate load too much. `scripts/bench.sh follow --duration 5s` has 1,000 followers; two runs each, in turn, on four cores:

| | unshared | 40 µs each | as chosen |
|---|---|---|---|
| delay: median, ms | 17, 7.6 | 3.1, 2.1 | 1.6, 1.6 |
| p99, ms | 188, 40 | 44, 42 | 12, 13 |
| gateway's CPU an append, µs | 1,206, 1,156 | 697, 656 | 708, 700 |

The first column is an older commit, so it also lacks other changes to appends. Sharing without any pause was not timed.

The load of the problem, in one run on four cores, which the clients shared:

| followers | gateway's cores | all nodes' cores | a follower's delay: median, p99, most | another client's read: median, p99 |
|---|---|---|---|---|
| 0 | 0.44 | 2.3 | | 3.0, 10 ms |
| 1,000 | 0.73 | 2.6 | 10, 44, 144 ms | 4.7, 14 ms |
| 5,000 | 0.92 | 2.5 | 110, 225, 344 ms | 5.2, 15 ms |

**Cost.** A follower is behind for the length of the pause. If its file is deleted just then, its connection breaks instead of ending as `deleted`.
