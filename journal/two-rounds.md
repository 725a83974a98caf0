# Two rounds of fsyncs

**The problem.** An append waited for its bytes, a check of the time, the log, the mark and the witnesses, one after another. A profile put a quarter to a half of the wait into the witnesses' round.
A position alone cannot go beside the log: "the store is one write ahead" follows both from a power cut before the answer and from a rollback after it. With the entry at hand, the next leader can finish the write in both cases.

[The architecture](../docs/metadata.md#restarts-and-old-disks) has the rules, and [the model](../model/README.md) shows which are needed.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| What may a tail hold? | Stamped commands that follow an applied entry of the leader's own term | Any entries, as in [the first model](model-of-panels.md): adopting could then replace entries, or change the members or the panel, and the new panel would have to be sealed too. Other entries are rare, and take a round more |
| What becomes of the committed positions? | They stay, and each update carries one. A tail is only a quicker way to the same quorum | Deleting them: they name timelines, guard deletions, and serve the root group. They also let a store without room for a ring go on as a witness |
| What does an update carry? | The applied position and all entries after it | Only what the store lacks: that saves up to half of the bytes, but calls that overlap arrive in any order. A store can now check most updates by itself |
| Two tails of one term contradict each other | Each such store counts for nothing, and the shard stops only if no quorum is left | Stopping at once. A single leader that resumes from a snapshot sends a wrong tail before its followers can refuse it, so one machine would have stopped its shard |
| Which key hides the entries? | A secret in the shard's log, new in each term and after each removal | The meta nodes' witness key. A removed node keeps that, and with one store it could have put commands into a log. The roster's salt changes then, but a candidate may not have the one that the old leader used |
| When does an idle leader send its position? | With the round of each second | After 10 ms: that doubles a lone writer's fsyncs, and safety does not need it |
| One fsync of the ring at a time? | Yes while they take under 4 ms. Slower ones overlap | Always: see the figures |
| How is the time checked early? | A numbered envelope without messages, to a majority, for all of a node's shards at once | A round of Raft's ReadIndex in each shard: the check is about the machine's clock, and needs nothing from Raft. The gateway's clock in the commit needs no message, but the gateway may share the paused machine |
| Which writes does a read wait for? | Those in flight that can change its answer. It decodes them to find out | None: a leader that resumes from memory may have an acknowledged write in its log, and not have committed it. That was a hole before, a few milliseconds wide, which the model hid by committing at once |

## What each change gains

One program with switches, on an idle machine of 32 cores: `scripts/bench.sh appends --rate R --duration 6s --quick`, the variants in turn, three times each. All have the marks beside the log.
The runs end before repacking begins, so they say nothing about settled rates.

| shape, appends a second | variant | median, ms | p99, ms | server CPU an append, µs |
|---|---|---|---|---|
| default, 5,000 | neither | 10.4, 10.5, 10.0 | 21, 16, 15 | 1,129, 1,142, 1,123 |
| | tails | 7.2, 7.4, 7.1 | 12, 12, 11 | 925, 987, 919 |
| | tails and notices | 6.7, 7.0, 6.1 | 11, 11, 10 | 854, 869, 789 |
| default, 50,000 | neither | 22.1, 20.7, 18.3 | 60, 40, 37 | 250, 230, 219 |
| | tails and notices | 13.3, 14.1, 12.7 | 28, 28, 31 | 200, 204, 190 |
| production, 5,000 | tails and notices | 8.8, 9.4, 8.5 | 17, 17, 14 | 2,061, 2,034, 2,040 |
| | and no cadence, merging 1 ms apart | 8.0, 7.9, 7.6 | 14, 13, 12 | 2,189, 2,120, 2,133 |
| production, 40,000 | tails and notices | 17.9, 17.4, 16.6 | 35, 33, 32 | 427, 427, 421 |
| | and no cadence, merging 2 ms apart | 16.8, 17.1, 14.7 | 37, 36, 32 | 453, 450, 449 |

So the median fell by 36 %, and not by half. Up to 5 ms of what is left is the gateway's pace.

With 10 ms added to each of the stores' fsyncs, 200 appends a second had a median of 45 ms before, and 36 ms with one fsync of the ring at a time, on a busy machine. With overlapping ones it was 23.7 ms, with a p99 of 48.5,
and reads took 2.6 ms, as they do without the delay. Each is a single run.

The seal's fsync does not show in a failover. At 20,000 appends a second, a killed meta node paused writes for 96, 47, 167, 195, 171 and 179 ms, and for 62, 54, 174, 204, 179 and 183 ms before.
On five cores and a disk shared with other tests, three runs at 2,000 a second paused for 0.17, 7.3 and 1.2 s. The last two had medians of 1.8 and 0.3 s, which points to the disk, but their cause was not found.

## Wrong guesses

- I expected the model to need the rule that a tail holds only commands, and that its position is of the leader's term. It holds without either (45 and 0.8 million states). They stay because they keep the code small.
- The first model of reads let a store agree once a quorum had the leader's own entries. Spin showed a stale read in 3,000 states: those entries need not be committed yet.
- The ring's first reader looked for the checksum at the wrong end, and so found no record. Only two scripted tests noticed, and no simulation, as none went back by as little as one write. `TestLastMoment` does, and catches each of four planted bugs within seven seeds.
- The first test of whether a write concerns a read took every command that is no change for an append to another file, as the verb of an append is zero. A review found that.

## What remains

- Half the merging pace, and a cadence only from commits of 3.5 ms on, should gain about 1 ms in the production shape for 5 % more CPU. Those values were not timed, and the cadence pays on [small machines](small-machines.md), so both are as they were.
- The root group has no tails, and its edits take a round more.
- A read of a file with several names, a listing, and any read beside a write other than an append still wait for the shard's writes in flight.
- [Resumed meta nodes can still mislead a minority](bugs/resumed-meta-nodes-mislead-stores.md) with a committed position.
- A setting between the two of the table, which merges sooner and keeps a cadence only for slow commits, is in [merge-sooner.patch](merge-sooner.patch). It has not been timed.

## A stall that the short runs hid

The whole rebuilt path, [timed for a minute](earlier-figures.md#two-rounds-before-the-stall-was-found), stalls where 01c5657 did not. In two of three runs at 70,000 a second, all failures fell between seconds 30 and 40,
while a separate probe's fsyncs took 8 ms at most. So it is not the disk. The suspects, none of them tested: the leader's buffer (f9edc5da), which the first swaps must sort or drain;
the gateway's threads, which follow the load; and the smaller memtables (ce444f9f). An attempt to time 2b85b0b1, which lacks the buffer, was cut off by too short a limit and showed nothing. [It was none of them](the-stall-of-new-connections.md).
