# One leader for a busy cell, and rounds without timers

In the production shape (five meta nodes, five replicas, four gateways) a commit spent most of its time waiting for the leader's own timers. The merger waited up to 4 ms.
Then the entry, the follower's write and its answer each waited for a beat of the [cadence](commit-rounds.md). Those timers were there because five leaders' rounds cost every node five fsyncs.

**Method.** `quarry bench appends --quick` for 8 to 10 s after a warm-up of 5, on a fresh cluster each time. All nodes and the driver shared four cores of a busy machine, with data in memory,
and a build in which each fsync first sleeps for 1.3 ms. The cores were about 75 % busy at 5,000 a second, so all waits are longer than on a machine with room. CPU is that of the middle of the run.

| appends a second, shards | p50; p99 before, ms | after | meta nodes before, µs | after | all nodes before | after |
|---|---|---|--:|--:|--:|--:|
| 5,000, 16 | 16.1; 29 and 16.9; 31 | 8.8; 20 and 9.0; 20 | 318, 331 | 272, 270 | 633, 654 | 571, 572 |
| 5,000, 64 | 22.5; 54 | 11.6; 45 | 386 | 326 | 702 | 626 |
| 1,000, 16 | 7.5; 15 | 6.9; 13 | 1,255 | 1,124 | 2,268 | 2,113 |

Two earlier pairs at 5,000, on a busier machine, had medians of 23.2 and 19.6 before, and 11.7 and 12.1 after. The aim of 7 ms was not reached on these cores.

## A slow leader, without another to compare it with

Callers judged a leader against the others ([slow-machines.md](slow-machines.md)). One leader has no others, so that had to come first.

| measure | |
|---|---|
| The delay of the followers' envelopes, by their clocks | Not built. A stopped leader asks nothing, so only what was in flight would show a stop |
| A bound on the commits' time | Not built. It cannot tell a sick machine from a busy cluster |
| **Each host times a sleep of 10 ms, and tells its leader what it has lost** | Kept. Followers measure as leaders do, so there is always a median to compare with. It runs only from 50 writes a second on |

The longest stall of the last four seconds is left out, so one pause never counts. The price is that a node which stops once in 3 s is demoted only after its second stop.

*Wrong guess:* that a factor of three over the median is enough. When all nodes begin to stutter, one is always first, and three of eight were demoted in a trial where all were alike. A leader must now stand out for half a second.
Likewise an idle cluster whose disks all became slow put one node into a cooldown, on three samples. A disk now earns one only from ten writes a second on.

Real processes at 500 appends a second, five meta nodes, twelve stores, one run each:

| the leader | p99 of each second from the fault's start, ms | before |
|---|---|---|
| stops for 20 ms in every 100 | 24, 6, 4, 7, 4 | demoted after 7 s |
| stops for 100 ms in every 3 s | 10, 5, 104, 7, 6, and no more stops show | never demoted |
| and a second node stop for 100 ms in every 500 | 103, 6, 5, 7, 5 | never demoted |
| takes 30 ms more for each fsync | 91, 113, 4, 9, 7 | demoted after 3 s |

**Left:** a sole leader behind a slow link is noticed only once a quarter of its commits take 20 ms. Below 50 writes a second no stutter is measured, and only the callers judge.

## One leader

| option | |
|---|---|
| Put one node first in every group's replicas | Not built. The founding roster must stay as it is for old clusters, each change of leader would be a move in the root group, and the lead would go back to a node that returns, which pauses all writes twice |
| Always gather | Not built. An idle cell has nothing to share, and a failure would then stop all its shards and not a fifth |
| **Gather under load, at whoever leads most** | Kept. It needs no plan and no message, and a node that returns is handed nothing |

Whether one node has the CPU is judged by what its callers feel, and not by its use of the cores. So the same rule covers a slow link, and runs in the simulation.

*Wrong guess:* that all replicas would agree on the load, as they see the same logs. In seed 7 of `TestSeeds` one took its own catching up for load. It and another handed a shard to and fro each second for ten minutes,
and that shard reclaimed nothing. Answers now carry each member's view, so that every leader of a group decides alike, and a node that catches up has no view. A short catching up is not known as one, and could fall into two checks, so a cell must be busy for three.

*Wrong guess:* that a leader short of CPU would show only in late commits. Its timer is late too, so it was demoted as a stutterer, and then its successor. The second in a row now spreads the shards instead.

With sixty busy loops on the same four cores, three meta nodes took 400 appends a second for 40 s, in one run. None was demoted, and no request failed. The shards gathered and spread twice, for 30 s and then a minute.

Under faults, at 3,500 a second, one run each:

| the node that leads most is | longest pause with spread leaders | with one | p99 of the 8 s, spread | with one |
|---|--:|--:|--:|--:|
| killed | 216 ms | 144 ms | 32 ms | 22 ms |
| frozen for 3 s | 735 ms | 712 ms | 377 ms | 614 ms |

The pause is no longer, but it now meets every append and not one in five. One leader was kept, for what it saves at all other times.

## Rounds

A leader has two rounds under way at most, and all that comes meanwhile is the next. A round ends with its first answer, or after 10 ms, as a stuck shard would otherwise keep its place.
Gateways that are paced start their batches on a grid of the wall clock, and their notices say so. Only such batches are waited for, by 1.5 ms at most, so a light load never waits.

- **One check of the time for a beat.** It is asked with the last notice, if the beat is as full as the one before, and otherwise with the first commit. One check under way at a time was not built:
  on one machine each is answered before the next notice comes, and over a network the second would end after its commit had come.
- **Commands that are not on the grid** wait for the next beat. Otherwise each swap and renewal would take one of the two places.
- **Nobody flushes while a round is being stepped into its groups.** An answer that came meanwhile would send half of it, and the other half would wait for that half's fsync.
- **The marks hold 1 MiB,** and not 256 KiB, as one leader's frame is five times as large. These cores could not offer a load that shows the gain. A test shows that such a frame takes one fsync.

## Reads

A read asks some followers and a majority of the panel. While the grid beats, reads wait for the next round, and their questions leave with it: in its envelopes to the followers, and in one call to each witness.
That only delays the questions, so the rules for a read are as they were. `model/rounds.pml` has them, and those for a shared check of the time.

The simulation's load never reaches the grid, so in `TestOnTheGrid` its gateways pass for busy ones. A planted bug, by which reads on the grid are not confirmed at all, **outlasted 500 seeds** of the usual faults:
none of those leaves a replaced leader in reach of a gateway for long enough. With a fault that does, the first seed catches it.

One read in each beat goes at once. Otherwise the repacker and other callers that ask one question after another would get one answer a beat.

Taking the witnesses' answers to the round's own entries as the confirmation was not built. It would save one call to each witness a round, about 1,000 a second at any load, and would need the entries' call to name groups that have no entry.

## The simulation's budget

None of this helps there, as ten requests a second have nothing to share. 4 of the first 24 seeds of `power-cuts-in-a-row-exceed-the-budget` still fail. Their windows have 9,000 to 11,000 calls to witnesses,
and about 5,000 calls to meta nodes for commits and the roster, of which many are probably repeats while a group has no leader. A replica that hears a quorum could hold such a call until it knows the leader. That was not built.

## Bugs that other schedules brought up

- A read that had been confirmed, and waited for slow witnesses, began again at each step of a change of the panel. With fsyncs of 1.2 s it outlasted its caller. It now begins again only if the panel changes before it is confirmed.
- A meta node that came back at a new address could be elected in the root group before that was recorded. No client reached it, and followers forwarded to the old address, so it was never recorded. They now forward to the address that they use themselves.

## Whose lateness it is

Two things went wrong with "judged by what its callers feel".

**A slow follower spread the shards.** [On separate machines](one-cell.md) that happened six times in seven minutes, never helped, and doubled the meta nodes' CPU.
A leader is now crowded only if it is strained itself: a tenth of its goroutines wait over 1 ms for a thread, or no peer answers within 5 ms.
Its use of the cores was not taken, as that is low on a machine which has none to give. The lateness of a timer was not either, as Go runs a woken timer's goroutine ahead of its queue.

**A leader short of CPU seemed to have a slower disk,** because the time of a write includes the waits for a thread. With one node of three cooling down, the other two handed the whole cell
to and fro every two seconds, and neither led for the three checks that would have spread it. That is the likely reason why starved clusters overloaded sooner.
A slower log on a node that lacks CPU now counts as a stutter, so the second in a row spreads the shards. For four seconds after that, the node is not judged by what it measured as the sole leader.

Simulated, with nine shards, 400 appends a second, and one core for each meta node. One seed each, 15 s after the cost began:

| meta nodes, and the cost of a step | p50; p99 before, ms | now | with leaders never gathered |
|---|---|---|---|
| three, 400 µs | 199; 421 | 69; 167 | 203; 424, by the same mistake |
| five, 400 µs | 66; 135 | 69; 121 | 61; 115 |
| five, 200 µs | 11; 25, with one demoted | 11; 22 | 11; 22 |
| three, 200 µs | 14; 33 | 14; 33 | 11; 19 |

So gathering still holds on to a leader that is nearly full, as long as three quarters of its calls take under 20 ms.
