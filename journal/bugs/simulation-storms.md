# Busy seeds of the simulation passed its limit on steps

**Found by** the simulation, in about 2 seeds of `TestReshaping` in 1,000.

**How it showed.** Once the stores were told of each change, about 2 seeds of `TestReshaping` in 1,000 failed with "a storm of messages", and one default seed
or another did so from commit to commit. The limit, the workload and the seeds are unchanged.

**Cause.** Mostly no loop. Telling the stores had added a quarter to the busiest windows, and the marks and the round trip before a stamp some more.
The worst windows also had an election in the root group, or a node that could not vet the meta nodes.

**Fix.** Work that achieved nothing is left out.

- A vetting poll that fails is followed by the next after 200 ms at the soonest. Each answer that it held back used to begin one.
- A heartbeat with nothing new is repeated every 250 ms while the root group has no leader, not every 50 ms.
- A replica that is asked for a successor waits for the leader to change, and does not look every 20 ms.
- Commands whose loss harms nobody do not wait for the stores: `needsWitnesses` lists them. New slabs and fences still wait.
- Spare stores are asked after 10 ms, not 5. Two calls in a row to a sound store often took longer than 5.
- A follower gets no empty append in the tick in which it was sent entries. The answers to rounds of reads used to cause those.
- A request that finds the merger idle proposes its own round, a paced batch starts from a timer, and a pass of garbage collection starts only the jobs that have work.

The new histories showed an old weakness: two candidates split the vote four times in a row, as they drew the same tick each time, and
`TestALeaderThatDiesDuringALongEntryIsGivenUpAsSoonAsAnyOther` failed. After one split, the higher id now gives way in the pre-vote (`TestAfterASplitVoteOnlyTheLowerIDCampaignsAgain`).

**Tests.** `TestReshaping`, `TestPollsThatFailDoNotFollowEachOtherAtOnce`, `TestARoutineHeartbeatIsRepeatedLessOftenThanARequest`, `TestAddOrRunRunsABatchItselfOnlyIfThePaceAllows`.

**Cost.** A slow store can hold up a change or a read for 10 ms, not 5. A node may start 200 ms later, and hear of a new root leader 250 ms later.
No format or protocol has changed.

**What remains.** The storms are rarer, but not gone. Of 1,000 new seeds none passed the limit, but the busiest three came to 97, 95 and 94 % of it, each with about 1,000 requests.
The busiest tenth averaged 71 %, against 75 % of 500 other seeds before. Of 200 more on 5156036, seed 9720084 passed the limit. So expect about one seed in 1,000 to fail still.

Most of what is left is what the fixes need: a call and an fsync on a majority of the stores, and a second fsync for each write of the log. Three savings were rejected.
Saving `WITNESS` less often would leave the latest point in one file only. Asking silent stores less often would sometimes leave one out of a majority.
Appending late to the followers beyond a quorum would make each commit wait for the slowest of a chosen few.

**Review.** An independent review read each omission, and followed each command that no longer waits for the stores to what its loss would cause. It found no lost
data, wrong answer or missed waking. No test is aimed at the tie-break itself.

## A second attempt

Every step of the busiest half minute was traced to its task and its wait, in 13 seeds. Of 750 new seeds three passed the limit (13300481, 13300564 and 13300585
on dd4d159), which with the earlier runs makes about one in 600. These are the means of eight busy seeds, with 870 requests and 108,000 steps:

| what | share | for each of |
|---|---|---|
| telling and asking the stores | 23 % | 1,050 changes, 4.2 calls; 480 reads, 3.1 calls |
| Raft's messages | 16 % | an append and an answer for each entry and follower; a round for each read and stamp |
| writing the log and the marks | 12 % | a waking and two fsyncs for each replica and group commit |
| writing the bytes | 8 % | three calls a write |
| polls of the meta nodes about each other | 4 % | a poll every five seconds, and at each change among them |

Nothing else came to 6 %. Of the urgent calls to the stores 2 % were second tries, and 3 % of Raft's appends were empty. So there is no loop, and little is repeated.
Seed 13300585 had only 363 requests, but also a power cut while the meta nodes were being replaced.

What is left is to share the work between requests. Four ways were built, and each was run on the same 150 seeds:

| | mean of the busiest tenth, of the limit | steps and requests of the windows with over 600 |
|---|---|---|
| as it is | 0.69 | 70,000 for 840 |
| a leader's rounds at least 4 ms apart | 0.69 | 69,300 for 820 |
| at least 10 ms apart | 0.67 | 66,000 for 890 |
| a store gets its next call only when the others have answered too | 0.69 | 72,000 for 890 |
| no cadence | 0.70 | 73,200 for 860 |

Only the pause of 10 ms shows, and it would slow every busy client for a gain of under a tenth. The simulated clients each wait for their answers, so few requests
are under way together. None of this was landed. Real headroom would take telling fewer stores, leaving out the marks, or appending to a bare quorum, and each of those gives up
safety or time in a real cluster. Letting the limit grow with the requests was [tried before, and refused as looser](../replaced-tests.md). So the limit stands, and so does the bug.

## A storm with few requests

On 7e98c07 four seeds of 1,000 passed the limit. Three had 816 to 1,057 requests, and are the load described above. Seed 13605372 took 102,359 steps for only 137, so its calls were counted by route and caller.
It has 15 stores and five replicas, and all its meta nodes are being replaced. For the whole half minute the network loses a fifth of the answers, and holds back a tenth of the messages for up to 3 s.

| messages in the last 30 s | count | why |
|---|---|---|
| Raft's | 20,200 | nearly half are heartbeats and their answers |
| telling and asking the stores | 5,600 | about as many log entries as in a busy seed |
| vetting polls | 2,900 | about 330 polls, most at a change among the meta nodes; 1,255 calls go to stores, as some replica's answer is nearly always missing |
| the nodes' heartbeats and rosters | 2,300 | repeated, or sent around, when an answer is lost |
| probes | 1,800 | one every 200 ms for each attempt that is late, as on 0742b95 |
| proposals | 1,400 | with their repeats |

**It is no loop, but the clients' requests are a poor measure of it.** Only about 190 of the commands are their changes. A lost answer from a store makes the writer leave its slab, so about 160 slabs were created, and as many fenced in each shard and closed.
Nine in ten were closed by one command, and none was fenced in more than about four passes. With the limit lifted the seed passes every other check, and its steps fall from 3,700 a second to under 1,000 once all is healed.

The stores' word in the polls (2dad0f7) is about 3 % of those steps, and the window would have ended 9 % over its limit. Those calls are what keeps removed meta nodes from vouching for each other, so they stay.
Nor do the recent changes show together. The same 200 seeds were run with the limit lifted:

| | mean steps of a window | mean of the 20 busiest, of the limit |
|---|---|---|
| dd4d159, before the stores' word, the wider reads and the clocks' bounds | 28,300 | 0.76 |
| 7e98c07 | 28,000 | 0.73 |
| 7e98c07, without the stores' objections | 27,900 | 0.78 |

The differences are chance: a change gives each seed another history. On ea7613c one seed of 800 failed (13710077, with 884 requests). With the 750 on dd4d159 and the 400 of the table's first two rows, that is 8 of 2,950, or **about one in 350**. No product code was changed.

## A third attempt

Seed 15 of `TestSeeds` took 120,145 steps. This time each step was counted by its task and its wait, to find wakings that do no work. The counts are flat: Raft's envelopes have 14 %,
and no other wait has over 6 %. Neither the stores' wait for a roster, nor the barriers, nor the check of late commits shows by itself, but for up to 3 % of polls for the root group while the members change.

| change | share of the steps, about |
|---|---|
| A goroutine whose call to a store has ended, or a timer of the polls, makes the next call itself. | 1 % |
| On a cadence, a round of reads is widened two intervals later. It used to ask all followers before the quickest could answer. | 1 to 2 % |
| A small write that finds the stager idle writes its own batch. | 0.5 % |
| A meta node whose replicas are in place waits for a new roster, and does not look every 250 ms. | 0.6 % |
| The heartbeats around an unreachable leader sleep until an attempt has failed. | 0.5 % |
| A relay repeats its batch as seldom as a node does its own heartbeat. | 0.4 % |

The same 511 seeds of `TestReshaping`, from 15500000, were run with the limit lifted. Each counts with its busiest window:

| | mean of the busiest tenth, of the limit | mean of all | steps and requests of the windows with over 600 | over the limit |
|---|---|---|---|---|
| d0764e1 | 0.735 | 0.416 | 82,800 for 854 | 1 |
| with these changes | 0.707 | 0.417 | 73,600 for 853 | 1 |

So the busiest tenth gained 4 %, where 10 % was the aim, and chance is about half of that. **The bug stays open:** seed 15500510 took 141,133 steps for 1,027 requests. At least 290 more seeds, from 15730000, had no storm. That is too few for a new rate.

**None of it was kept,** as it has costs of its own. On a cadence, a follower that stalls could hold up one round for 14 ms, not 2, a relay would hear of a new root leader 250 ms later, and the HTTP server
could swallow a panic in a staged batch. Seed 15 of `TestSeeds` and of `TestReshaping` failed on several commits from 362f811 on, and passes only because later fixes gave it other histories.

Announcing a commit only with the next append or idle heartbeat would save about 1.5 %, but `TestFollowersHearOfACommitAtTheNextTick` demands the opposite. A caller that sends its own command or query
would save about 2 %, but the call would end when that caller leaves, and with it the search for a leader and the bound on batches under way. Starting the goroutines for the calls to the stores takes 6 %, which only a network with callbacks would save.

On a11b1cd the seeds of the marked test no longer showed it. Of 800 new seeds of `TestReshaping` from 31600000 one did (31600618, with 121,330 steps for 838 requests), and was added.

## A fourth attempt

Seed 15 of `TestReshaping` failed again on 9342948 and 3392139. With the limit lifted, its window came to 135,000 steps for about 900 requests. A seed's workload is drawn after
the cluster has been founded, so it changes with the product: on ccc43f8 the same window had 233 requests. Steps were counted by task and wait in seeds 101 to 500, with the limit lifted:

| | steps of a seed | mean of the busiest tenth, of the limit | steps and requests of the windows with over 600 | over the limit |
|---|---|---|---|---|
| ccc43f8 | 168,300 | 0.74 | 74,700 for 838 | 0 |
| 3392139 | 170,400 | 0.75 | 74,900 for 837 | 1 |
| with the three changes below | 166,600 | 0.73 | 75,400 for 857 | 1 |

Chance is 3,000 to 5,000 in the first column. **There is no new loop.** Only one count has grown beyond chance: a follower now tells the stores before it keeps a roster. That is 0.8 % of all steps, and 1.6 % of seed 15's window.
It takes at most one poll a second, and is what keeps a lent roster from vanishing, so it stays.

Three changes of the third attempt were built again, as they only leave out wakings:

| change | steps saved in a window | kept |
|---|---|---|
| The heartbeats around an unreachable leader sleep until an attempt has failed. The first now comes within 750 ms, not a second, so there are about 30 % more of those few calls. | 390 | yes |
| A meta node whose replicas are in place waits for a new roster, and still looks every 2 s. | 420 | yes |
| A goroutine of the polls makes the next call itself, unless it has answers to hand out first. | about 50 | no |

Together that is 3 % of a usual window, but under 1 % of the limit. **The bug stays open.** If seed 15 passes now, that is because it has another history.

On 600f2af the marked seeds again no longer showed it. Of 160 new seeds from 41200000 one did (41200151, with 120,067 steps for 894 requests), and was added.

## Closed: the check measured load

Four attempts had looked for a loop, and found load. One sum with a fixed ceiling cannot tell the two apart, because the cluster's size and the requests are both drawn, and both cost steps.
So each second of 500 seeds of `TestReshaping` was counted by node and by route, and the same with loops planted. The busiest half minutes, in thousands of steps:

| meta nodes, shards | under 150 requests | up to 400 | up to 800 | more |
|---|--:|--:|--:|--:|
| 3, 1 | 35 | 55 | 51 | 74 |
| 4, 2 | 59 | 64 | 99 | 96 |
| 6, 3 | 69 | 91 | **138** | **130** |

A loop looks different: it is one node that does one thing. No sound gateway proposed over 2,000 times in a window, and one that repeats its calls every 10 ms did so up to 24,000 times.
So `check_storms.go` has four budgets, each with a part for every request: a meta node's steps, another node's steps, one node's calls on one route, and the cluster's steps.
The last grows with the replicas. It is lower than the old limit for a small, quiet cluster (69,200 at the least), and higher for a large or busy one.

Both checks judged the same histories. The budgets were chosen on the first set, and the second is new seeds on a later commit, with panels:

| planted | of 60 seeds: old | new | old alone | of 40 more: old | new | old alone |
|---|--:|--:|--:|--:|--:|--:|
| a call to a group repeated every 10 ms | 10 | 13 | 1 | 6 | 7 | 1 |
| no pause of any retry grows | 21 | 27 | 0 | 10 | 13 | 0 |
| a store looks every millisecond while it is out of touch | 4 | 6 | 0 | 5 | 8 | 1 |
| every store sweeps each 30 ms | 41 | 49 | 1 | 36 | 40 | 0 |
| a slab writer backs off for 5 ms | 3 | 3 | 0 | 0 | 0 | 0 |

**The new check catches each loop as often or more often, but not in every seed in which the old one did.** Of the four seeds that only the old one failed, two show plain load, with about 1,090 requests and no route above its usual count.
The other two are real misses, at 90 % and just under 100 % of a budget. A sixth plant, a failed vetting poll repeated at once, was no loop, as the poll has a pause of its own. The old check failed two of its seeds, again for load.
Three of the loops are now among the planted bugs.

Without a plant, 500 seeds of `TestReshaping`, 250 of `TestSeeds` and 80 of `TestWrongMetadata` used at most 73 % of any budget. The old check failed two of them.
Of 400 new seeds of `TestReshaping` with panels, the new check failed two, and was right: while a panel lacked its quorum, each poll of an empty member asked the whole panel again, 200 calls a second for 14 requests.
A refill that is refused now waits a second. After that all default seeds passed, and none used 80 % of a budget.
Of 400 more seeds of `TestReshaping` none had a storm, and one used over 80 %. One **FAILED** for another cause: the root group waited for its panel for good, after two stores had been lost.

## While outdated metadata waits

Seed 70028 of `TestLastMoment` on 7db8746a made 90,273 steps, 0.5 % over the cluster's budget. Its window has three starts of all meta nodes, one of all twelve stores, and 19 s in which the metadata was known to be outdated.
All that time each meta node asked every store four times a second, as it would have until an operator came: 40,000 calls a second for 25 meta nodes and 400 stores.
That pause now grows to a second while the answers name outdated groups. The stopped cluster makes about 1,400 steps a second, not 1,800. Most of the rest are repeats of requests, and of questions for the roster.
The seed has another history since, so that it passes proves little, and one of its windows still uses over 80 % of a budget.

## Open again, for large clusters

The budgets miss two loops that the flat limit caught, so they are not as strict. That limit is back in `TestALargeClusterWithoutFaultsStaysWithinTheFlatLimitOnSteps`, which is expected to fail:
six meta nodes with five replicas took 120,657 steps for 1,046 requests, with no fault. The four attempts above are what was tried.
