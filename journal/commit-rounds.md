# A batch commits in one round for each leader

**The problem.** At 5,000 appends a second, an append cost five times what it does at 50,000, and the state machine was 4 % of that. A batch of
a dozen appends fell apart into one call for each shard. Each call had a goroutine in the gateway, one in the leader, and a third that applied it, and the first
of them woke the log's writer before the others had arrived, so one batch took several fsyncs. A lone writer also waited for a pace that was meant for crowds.

## What was built

- **Rounds** (`meta/rounds.go`). A gateway sends one call to each meta node, with the commits of all the shards that it leads. The node steps all those
  groups, and only then wakes its writer and sends its envelopes. The queues of the shards have no goroutines any more.
- **Shared appliers** (`raftgroup/appliers.go`). One worker goes through all the groups that have committed, and calls in another only before a long run.
  One more goroutine applies what all followers have gathered, five times a second.
- **A pace that follows the load** (`files/pace.go`). It is zero for a lone writer and up to 1,500 requests a second, 2.5 ms at 5,000, and 5 ms at 60,000.

One call for many shards lets the slowest hold up the rest. So the node answers after twice the time that the quickest took, or 10 ms, and the
gateway asks for the others by their numbers. Sending those commands again would have been simpler, but a repeat makes the outcome uncertain, and an ordinary 412 would have become a 503.

## Measured

`scripts/bench.sh appends --rate R --duration 6s --quick` on an AMD EPYC of 32 cores, three times each, alternately with eca90d5. The host was busy during the
new code's third run. The new code also has [plain TLS](plain-tls.md) and the first steps of [the idle cluster](idle-cost.md). "Production" is `--meta 5 --replicas 5 --shards 64 --gateways 4`.

| | median, ms | server CPU, µs an append |
|---|---|---|
| **1,000 a second:** eca90d5 | 4.9, 4.4, 4.6 | 3,385, 2,945, 3,040 |
| rounds | 3.4, 3.3, 3.5 | 3,288, 3,309, 3,389 |
| one node leads | 3.6, 3.3, 3.6 | 3,260, 3,173, 3,254 |
| **5,000 a second:** eca90d5 | 5.4, 5.7, 5.5 | 1,138, 1,161, 1,155 |
| rounds | 5.5, 5.2, 5.8 | 779, 749, 789 |
| one node leads | 6.0, 5.8, 6.5 | 596, 586, 615 |
| and two threads a process | 6.7, 5.7, 6.8 | 562, 474, 551 |
| and one thread a process | 7.1, 5.9, 8.6 | 490, 411, 491 |
| one node leads, 256 shards | 6.9, 6.2, 7.7 | 726, 643, 764 |
| **5,000 a second, production:** eca90d5 | 6.6, 6.8, 7.2 | 2,648, 2,789, 2,633 |
| rounds | 7.2, 6.9, 8.4 | 1,893, 1,849, 2,027 |
| one node leads | 8.8, 9.1, 9.3 | 1,336, 1,358, 1,404 |
| one node leads, and does not wait to merge | 6.7, 6.6, 6.8 | 1,677, 1,653, 1,632 |
| one node leads, one thread a process | 12.8, 10.9, 11.1 (p99 up to 1 s) | 1,140, 1,089, 1,095 |

At 1,000 a second the shorter wait has its price: without a pace, each append has three fsyncs of its own, and costs as much as before.

## What was not kept

**Fewer leading nodes** (c447c89, removed in b64bb75) saved a further 22 to 29 % at 5,000 a second, and nothing at 1,000. But the median rose, as one node applies everything,
and a slow leader is found only by comparing it with the others. It would also need a controller that moves leaders as the load changes. It remains the largest known gain at light load.

**Fewer threads** saved up to another 30 %, and with one the p99 suffered. Only with both did a run reach the aim of 40 % of eca90d5's CPU, and never with as good a median.

## Wrong guesses

- I expected rounds to cut the meta nodes' cost by more than half, as a batch now makes three calls instead of about nine. It fell by 37 %. With three leaders, every node still
  writes and answers three times for each batch, and on these machines it is the wake-ups that cost.
- At the peak nothing stands out any more. At 40,000 a second, `net/http` and its system calls are 40 % of the gateway, and applying is half of a meta node. Halving the total there needs work on both, and none was done.
