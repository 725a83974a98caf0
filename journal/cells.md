# Cells

**The problem.** All leaders told the same nine stores of every round, and every gateway called every leader. For 25 meta nodes and 40 gateways at a pace of 5 ms, that is an
estimated 2,800 synced calls a second on each witness, and 200,000 commit calls of three appends each. Both grow with the cluster.

**What was there.** [A change of panel](panels.md) did not care how much two panels overlap, and replicas could already move anywhere. So cells add no protocol.
They are a plan in the roster, which the planners of replicas and panels follow. A wrong plan costs only time.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How large is a cell? | At least five nodes, also with three replicas | As many as there are replicas: replacing the three nodes of a small cluster would split it and join it again |
| A node is lost | Its cell borrows nodes, and keeps its place | Planning without it: one dead node of 25 would dissolve a cell |
| How many racks must a cell have? | Enough that none has a majority, if the cluster can do that. Beyond that they are dealt evenly, where that moves no node | As many as the cluster: one node in a new rack would make all cells one, and then hold a replica of every shard |
| Which cell's panel has a moving shard? | That of the node which should lead it | Its new home's at once: its leader would call two panels for as long as the copies take, and clients would go to the wrong gateways |
| A new cluster | Is founded in a ring as before, and forms its cells in a few seconds | Founding it in cells: old logs are replayed from the founding roster, so that would need a flag in every identity |
| Who routes? | The client | A gateway that forwards: one more hop and one more request for each append, to save a share of a call |
| Reads | Go to any gateway | By cell: a client does not see the bytes that a gateway is sending, so one busy file could fill a few links |
| Hard disks in a panel | To fill it up to five, asked last; more only if the SSDs cannot outlive a rack by themselves. Simulated p99: 7.9 ms, and 8.0 on SSDs alone | Nine members in any case: each append would wait for hard disks. Three SSDs alone, as at first: two that failed together stopped the metadata. All three together still do, as they must if they alone can be a quorum |

Replicas copied, of 325 (64 shards and the root group, five replicas, three racks): 86 to form five cells on 25 nodes, 21 for a 26th node, 32 for then draining another,
50 for five more nodes, and 79 when a drain leaves 29.

## What each part gains

15 meta nodes, 15 shards, 27 stores and three gateways shared four busy cores, at 3,000 appends a second to 5,000 files by Zipf's law for 12 s. One run each, so trust only the counts.

| | witness calls on the busiest store | commit calls, background work included | CPU an append |
|---|--:|--:|--:|
| one cell | 13,212 | 27,940 | 1,279 µs |
| three cells | 5,114 | 27,720 | 1,259 µs |
| three cells, and routing | 5,248 | 23,602 | 1,265 µs |

Routing saves little at this load, as a gateway's batch has hardly more appends than a cell has leaders. It should approach a factor of the number of cells as batches grow. That was not measured here.

A write leaves its cell's gateways when those are busier than the others. With one gateway in each cell, and other files in each run:

| it leaves at | writes of the three cells | share that left | writes of the three gateways | commit calls |
|---|---|--:|---|--:|
| **1.3 times the others' requests, and 4** | 27, 34, 39 % | 23 % | 34, 34, 32 % | 21,817 |
| 1.5 times, and 16 | 20, 38, 42 % | 11 % | 27, 36, 37 % | 22,122 |
| twice, and 16 | 49, 23, 28 % | 7 % | 43, 27, 30 % | 22,224 |

The looser bounds saved no calls, and left the gateways uneven. Between two fifths and two thirds of the writes that left did so while their gateway looked slow, as starved processes do in turn.

## Checking the move

Spin already had a change between disjoint panels. It now also demands a counterexample there for each of the four rules of a change.

`TestCells` first took all meta machines back to before a split. In over two minutes of seeds it did not catch a planted bug that changes the panel in one step: the old panel always
knew of some later commit, and stopped everything. It now cuts the old panel off in the middle of the split, copies the machines at that moment, and later lets the copies reach only that panel.
That caught each of three planted bugs within 54 seeds.

On real processes, `TestPromisesHoldInCells` took ten meta nodes through eight faults, among them a dead cell, a dead rack, a merge and a split. Its 47,276 operations broke no promise.

Freezing one of two gateways and then killing the other held all writes for 7 to 9 s in 2 runs of 12. A write that left its cell took two turns of the round-robin, so once all
gateways had failed, its repeats met only every other one. It takes one turn now.

## Limits that showed

- **Stores outside a panel hear of commits that were never acknowledged.** If the machines then go back and rightly go on with the panel, those stores object to both histories. That is [fixed](bugs/stores-object-for-unwitnessed-entries.md).
- **A cell that resumes from memory after its shards have left** answers nothing, but can make a store call its own folder foreign. That store serves again after a restart, as the status advises.
- **A cell cannot vouch for another.** Suppose that all meta machines go back by seconds, and all stores that know better of one cell are away. The other cells then go on, so only that cell's folders can be put right. This was found by reading, and is [fixed](bugs/cell-starts-from-a-copy.md).
- A resumed or restored cluster whose replicas had moved may count only some of its groups as outdated, though all of them stop. That no longer shows (`TestAllGroupsCountAsOutdatedWhereverTheyHaveMoved`).

**Not tried:** dividing a cell's gateways by leader too, which would cut their calls by up to five times more, at the price of less even loads.
