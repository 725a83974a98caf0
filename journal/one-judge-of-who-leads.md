# One judge of who leads

**The problem.** On one cell of busy machines the leaders changed 22 times in nine minutes, and all five meta nodes were judged slow in turn. Yet a node that had recovered kept a sick leader in place.
Six verdicts moved leaders: a slower disk, a hung one, a stutter, the clients' complaints, gathering and crowding. "Slow" meant both "unable now" and "was slow a minute ago".

Package `leaders` now has one function, from measurements to moves with reasons. The Raft host measures, calls it at each tick under load and once a second otherwise, and logs each handover.

## What changed in the rules

| | before | now |
|---|---|---|
| a stall | a timer of 10 ms is late | it is late, and no envelope or write has been handled either. A busy leader has fewer of those than its followers |
| the peers' measure | the median voter's, now | also what is usual for the best peer, over 15 s. So a burst on one of five jittery hosts is none |
| a leader's own work | made its disk seem slow | is allowed for, by how much longer than its peers' its timer waits |
| an earlier verdict | made a node count as slow | only makes it the second choice |
| a slow link | no peer within 5 ms, so all zones | a trip to half the peers of over 20 ms, and four times theirs. Followers now measure the trips between them |
| one leader is too few | each node spread the shards for 30 s, then 60 | the cell remembers the load, and stays spread while that lasts |
| cut off from the stores | noticed after 5 s | the leader and its peers probe the panel, and it hands over to one that is answered |
| the clients' complaints | counted unless gathered, or one of three under load | count only in a cell that is not busy, and whose machines do not all stall |

Under load each meta node sends its measures to each peer every 300 ms. That needs version 12. Before it, a new node says "slow" while it rests, as the last release does.

## Figures

Simulated, on one seed. The stories are in `meta/steady_leaders_test.go`.

| | before | now |
|---|--:|--:|
| groups that changed leaders in 90 s, with 20 to 60 % withheld and trips of 3 to 20 ms: three nodes; five | 5; 13 | 0; 0 |
| the same in 20 s, with three zones 36 ms apart | 4 | 0 |
| the pause for a frozen disk under the leader, s | 2.7 | 2.0 |

Real processes on eight shared cores, at a load average of about 70, one run each:

| | before | now |
|---|---|---|
| five meta nodes, each stopped for 20 to 60 % of the time, 6 ms apart, 3,000 appends a second for 90 s | spread three times; p50 102 ms, p99 235 | no move; 78 and 194, with other changes to the commit |
| the leader is cut off from the stores | about 6 s | 0.8, 0.9 and 0.8 s |
| two nodes of c42108a5 beside three new ones, idle, loaded, and two stutters in turn | | one move for each stutter, the root group's return, and no other |

`scripts/stutter.py` ran for both builds at a load average of 100, where the p99 without a fault was between 20 and 660 ms. Each missed some cases, so that says nothing.

## Wrong guesses

- *That a leader must stand out for half a second.* Time also passes while all nodes are paused, so the first decision after a pause demoted it. It now counts decisions.
- *That stalls without the busy ones would be enough.* A leader whose core was full showed every symptom, with a log of 100 ms and trips of 20, and the lead went round every two seconds. Hence the allowance for its own work.
- *That CPU measures the load.* On [one cell](one-cell.md) the meta nodes used 3.2 cores at 5,000 appends a second and 4.6 at 60,000, as a round costs much the same however full it is. So the limit has the log's bytes too.
- *That the clocks' shortest trip would do.* Its memory lapses at another moment on each node, so when all links slowed down, the leader stood out on one seed of five. A node now tells the shortest of two trips, and is judged by that of five.
- *That a tenth of long waits and commits of 20 ms show a full leader.* On separate machines that spread the shards after two minutes at 50,000 a second, with commits of 28 ms and 3.6 cores of 8, and the waits were no shorter for it. A small shortage now needs later commits.
- *That a leader which lacks CPU is helped by spreading.* Where all nodes share too few cores, it only makes the followers dearer. The leader must now lack more than its peers.
- *That stalls could be watched for from 20 writes a second on, and that a leader which was cut off needs no rest.* The timer exceeded the simulation's budget, and on a lossy network the lead went to and fro.
- *That the clients' complaints could go,* since every test passed without them. But [lost packets](bugs/lossy-leader-keeps-its-shards.md) show in no other measure.

A longer pause before each new try of one leader was not built, because every try is a collapse of three seconds or more.

## Left

- If all of a leader's peers have had its symptom in the last ten seconds, they count as equally jittery, and it may stay for that long. Bursts that lie further apart count as sickness.
- A sole leader that loses packets, or is slow only towards the gateways, is not noticed. Its clients have no other to compare it with.
- A node that is over 20 ms from a majority that is close together hands over once, even if the cause is its zone.
- A leader that a neighbour starves looks like one that is too few. The shards may then stay spread for a quarter of an hour, which costs a fifth more CPU.

## The wait after all meta nodes were killed

Three meta nodes shared eight busy cores, and were killed after 40 to 45 s at 30,000 appends a second. The first leaders were elected within about two seconds. The rest is the replay, which kept the cores busy.

| files | the log's folder, MB | CPU of a node, s | until all shards had answered, s |
|--:|---|---|---|
| 50,000 | 107; 147 | 5 to 7 | 4.6; 4.3 |
| 600,000 | 163; 235 | 11 to 20 | 7.9; 7.5 |

So the 2 to 3 s need more cores than that, or earlier checkpoints, which would cost every append. Nothing was changed.
