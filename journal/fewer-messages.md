# Fewer messages between replicas

**The problem.** About one seed of `TestReshaping` in 6,500 passed the limit of 120,000 steps in 30 s, and
[no loop was found](bugs-found-by-simulation.md#the-two-storms-were-none). A step is one waking of a task. Any change gives a seed
another history, so a seed that passes afterwards proves nothing. Instead a throwaway build noted each seed's busiest window,
and what every step in it was for. The limit, the counting and the workload are as they were.

The mean of the 60 busiest among seeds 1 to 3,000, on 6389134 and with only these changes added:

| | before | after |
|---|---|---|
| requests | 768 | 832 |
| envelopes that begin with an append, or its answer | 8,414 | 8,561 |
| with a read's heartbeat, or its answer | 7,268 | 4,162 |
| with a tick's heartbeat, or its answer | 5,942 | 3,292 |
| wakings of the outbox | 13,800 | 4 |
| writing and applying the log | 10,574 | 10,348 |
| all steps | 90,618 | 73,456 |

Nothing else came to 4,500 steps. In four busy windows that were taken apart further, no kind of command stood out either.

## The options

Each row builds on the one above, except the last. Seeds 1 to 500, and the busiest window of each:

| | median steps | 90th percentile | mean envelopes |
|---|---|---|---|
| as it was | 37,023 | 63,428 | 8,555 |
| a follower that has every entry gets every third heartbeat | 33,848 | 55,860 | 6,326 |
| a read asks only the quickest quorum | 32,269 | 55,375 | 5,146 |
| whoever posts a message sends it | 29,631 | 48,708 | 5,326 |
| **a follower still hears of a commit at the next tick** | **29,834** | **48,067** | **5,837** |
| the same, with every second heartbeat | 30,584 | 50,502 | 6,241 |

**Heartbeats.** A longer interval for all would also slow the repair of a lost append. So a follower is spared only while it is confirmed, has every
entry, and answers; under load nothing changes. The host's ticks choose the third, so that its groups still share an envelope, as they always had. Leaving
out a heartbeat only after other traffic was not built: the load comes in one burst a second, so it would save about one in ten.

*Wrong guess:* that a commit can wait for the next heartbeat. All tests passed so, but by reading: a leader that leaves a group hands over some
250 ms after it has promoted a learner. One that has not heard of its promotion would ignore that, and writes would wait a second.

**Reads.** Asking only a majority had been rejected twice, because a read would wait for a follower that stalls. Now the others' heartbeats are only held back,
and leave when a reader has waited 2 ms. Those who answer first are asked next time, and every 32nd round asks all. Learners are never among the quickest.
Letting reads wait to share a round was not built: it would delay every one.

**The outbox.** Each message woke a goroutine, whose only work was to put it into the network's queue, which gathers packets itself. This saves no message, but
it is some two fifths of the steps that were saved. The goroutine remains for what is posted while somebody else is sending, so a busy host still gathers.

**Not built:** sending appends late to the followers beyond a quorum. They are the largest part that is left, but a commit would wait for the slowest of a chosen few.

## The result

| seeds 1 to 3,000, busiest window | median | 90 % | 99 % | 99.9 % | most | over 80,000 | over 100,000 |
|---|---|---|---|---|---|---|---|
| before | 37,046 | 62,381 | 89,278 | 111,220 | 113,884 | 62 | 9 |
| after | 29,775 | 49,010 | 70,154 | 91,363 | 99,926 | 13 | 0 |

That is a fifth less, which is **not a wide margin.** The tail falls tenfold with every 20,000 steps or so, and has moved by about that. So expect
one seed in some 50,000 to 100,000 to pass the limit still. That is an extrapolation: far fewer were run.
On f7ee2f4, 2,500 new seeds of `TestReshaping` and 750 of `TestSeeds` passed. All 27 planted bugs are still caught.

## The price

In the simulation, where a message takes 0.05 to 0.5 ms; three replicas, and in brackets five:

| | before | after |
|---|---|---|
| a read, median, ms | 0.44 (0.49) | 0.55 (0.65) |
| its p99 while each follower stalls for 10 ms five times a second | 0.85 (0.79) | 2.66 (2.61) |
| a commit, median and p99, ms | 2.03, 3.26 | 2.09, 3.20 |
| writes' pause when a leader is cut off, median and longest of 40, s | 1.52, 1.97 | 1.52, 1.64 |
| when it cannot hear | 1.45, 1.50 | 1.44, 1.50 |

These were taken before the fifth row of the options. An idle group's timers start up to 0.2 s earlier than they did, so a leader that stalls may be replaced after 0.8 s instead of 1.0.

Real processes gave no answer. Three alternating pairs at 5,000 appends a second ran on a machine with a load of over 400: meta nodes took 149, 76 and 185 µs an append before, and 124,
118 and 142 after, and p99 varied a hundredfold within the old code alone, whose third run did not finish.
At 60,000 a second, alternately against 7735593 and with other changes in as well, server CPU was 238, 225 and 208 µs before and 224, 210 and 209
after; p99 205, 87 and 27 ms, and 116, 37 and 28. Only the last pair had a quiet host. So no cost was seen, and no gain.
