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

Sharing leaves one write to a socket for each follower and piece, which here would be 100,000 a second. So feeds pause by 40 µs for each follower of a busy file, up to 400 ms. The two changes were not timed apart.

One run on four cores, which the clients shared:

| followers | gateway's cores | all nodes' cores | a follower's delay: median, p99, most | another client's read: median, p99 |
|---|---|---|---|---|
| 0 | 0.49 | 2.5 | | 3.1, 6 ms |
| 1,000 | 0.74 | 2.7 | 18, 55, 80 ms | 4.2, 11 ms |
| 5,000 | 0.83 | 2.4 | 107, 209, 267 ms | 3.4, 11 ms |

**Cost.** A follower is behind for the length of the pause. If its file is deleted just then, its connection breaks instead of ending as `deleted`.
