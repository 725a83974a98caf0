# A slow shard

## The problem

A client gave each attempt at a leader 1.5 s, and then sent the request again. Once an entry took a shard longer than that, each commit was applied several times
and nobody waited for any of them ([first seen here](fault-runs.md#a-dead-node-that-still-ran)). Reads starved too, as each new attempt waited for a newer commit.
The status took a shard that did not answer for one without a leader, and advised `quarry node revive`.

## The options

| option | verdict |
|---|---|
| A longer or an adaptive timeout | Not tried: a dead leader would be given up later. |
| The leader answers "still working" after a second, and the client asks again | Not tried: results must be kept until they are fetched. |
| The client leaves its call open, and probes for it | Chosen. It needs nothing from the transport, and serves commits and reads alike. |
| A window of commands that follows the measured speed | Not tried: one slow fsync would shrink it, and a sound shard would refuse work. |
| Shedding by how long requests have waited | Chosen, at the leader and in the clients' queues. One gateway has only three commits under way, so its excess never reaches the leader. A hundred clients with one commit each have no queue. |

## On real processes

`quarry up --shards 1` with `GOMAXPROCS=1`. The meta nodes were stopped for 100 ms and let run for 3.5 ms in turn, for 55 s. For the first 40 s, 32 clients sent
batches of 1,000 appends to new files, and paused a second after a refusal. The machine was busy with other work.

| | batches made | 429 | 503 | an append succeeds, after the load has ended |
|---|---|---|---|---|
| before | 3 | 0 | 65 | after 18 s, when the cores were back |
| probes and shedding alone | 5 | 32, most after 40 s | 33 | after 19 s |
| as it is now | 90, at an even pace | 484, median 0.7 s | 0 | after 5.6 s, while still starved |

The middle row had passed the simulated tests. Reading its errors and the code gave three causes, which were mended together.

- The gateway committed all batch requests that it had staged together as one entry, which a simulated test then showed at 15,000 commands. Now it cuts between requests.
- A node so starved also misses a probe now and then, and the repeated request was refused as overload. Now a request that is in progress is recognized by its number.
- Recording a new slab was shed like any command, which held up all of the gateway's small writes. It is now exempt, like a lease's renewal.

In the next run the status said "healthy" in the middle of the overload, because it looked between two backlogs. Nodes now also report the shards that have refused them lately.
At about a hundredth of a core, the nodes lost their leaders again and again, and 503 came back. That was before those three changes, and was not run again.

## In simulation

Offered ten times its speed for a minute, a shard made 6,103 files of 54,966 and was never short of work. The median refusal took 100 ms, and the last answer came 2.4 s after the
last request. Failover did not change: the median pause in `TestALeaderThatFallsSilentPausesWritesBriefly` was 1.45 and 1.55 s before, and is 1.45 and 1.51 s.

Three tests failed on the way.

- Renewals were exempt at the leader, but were still shed in the client's own queue.
- The simulated network cancels a handler whose caller has given up, and the real one does so only for some calls. The first request was then forgotten before its repeat
  came. Numbered requests now outlive their callers.
- Seed 293 of 1,000 exceeded the simulation's limit on steps. It had busy clients and five replicas, and no call was looping. But each attempt started a goroutine for its probes. Over 400 seeds,
  that took the mean share of the limit from 18.9 to 19.9 %, and the p99 from 43 to 48 %. Now only late attempts get one, and the figures are 18.9 and 43.5 %.
  The change gives that seed another history, so its passing proves nothing by itself.
