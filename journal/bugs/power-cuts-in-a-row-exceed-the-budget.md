# Power cuts in a row exceed the simulation's budget (open)

**Found by** seed 910022 of `TestUpgrading` on 28d23362: 100,973 steps for 314 requests within 30 s.

**Cause.** Neither its one-way cuts nor version 9, as was first thought. The cuts were over. The window has three power cuts of all 17 machines, at 31, 44 and 49 s, and three restarts of stores besides.
After each cut the groups elect twice, as the first leader hands over to the preferred one. Each new leader compares all twelve stores, and all writers' slabs are fenced, sealed and closed.
That is 20,000 to 25,000 steps within three seconds, and then the cluster is back at 2,000 to 4,000 a second. The budget grows with requests and replicas, but not with restarts or stores.

Each step was counted by its task and its wait, in that seed and in one of the test below. There is no loop: the largest part is the calls to the panel, for about 1,100 queries of ten kinds and for the commits.
Idle wakings and the repeats of calls while there is no leader come to a few per cent each.

On a draft of another fix, seed 27 of `TestReshaping` went over its budget too, with twelve stores, one power cut and the replacement of all meta nodes. Its calls were spread in the same way.

**Why it is open.** No single saving was found that would be enough, as in [the earlier attempts](simulation-storms.md). An allowance for each restart would be a looser check, so the budget is unchanged.

**Longer pauses, built and left out.** While a group has no leader, calls to it are repeated up to 50 ms apart, until it counts as down. The test's 60 seeds were run with longer pauses:

| | seeds over a budget |
|---|--:|
| as it is | 19 |
| up to 250 ms once a call has waited for a second | 13 |
| up to 250 ms from the start | 4 |

Neither ends it, and the second would let each ordinary failover hold up a request for 200 ms more.

**Less work after a restart.** With the workloads of version 11, seeds 27 and 33 of `TestUpgrading` and 7 of `TestTrash` went over the budget in this way. Their queries were counted by caller.
The clients' were under half. Each repair scan asked once for every store that differed from the records, and each store swept all shards a second after its start. The test's first 120 seeds:

| | seeds over a budget | kept |
|---|--:|---|
| as it is | 21 | |
| the scan takes its pages from the leader's own replica | 12 | no: the pages may be stale, and two tests could no longer hold a scan between its steps |
| with that, all heartbeats are repeated up to 250 ms apart, not only routine ones | 9 | no: a founding of 320 stores then took twice the calls for each |
| in place of that, 250 ms between attempts while no replica answers; and the restorer of reservations waits for its first roster | 13 | only the restorer, which saves 1 % of the steps |
| the leader's own pages and the restorer; and a store's first sweep comes after 5 to 10 s | 6 | the sweep |
| the restorer, the later sweep, and the first pages of six stores in one round | 4 | yes |

Chance is about three seeds. The bug stays open: what is left is the price of each commit and read, which asks five stores.

**Test.** `TestOnePowerCutAfterAnotherStaysWithinTheBudgets`, which is expected to fail. The seeds that fail break no other promise up to then.

**Since `TestUpgrading` mixes versions 10 and 11,** its seeds have other histories, and some of the 40 default ones show this. On 1f1d1be5 those are 27, with five power cuts and four crashes in the window, and 33, with two cuts and three restarts of meta nodes.
Of 160 further seeds on an earlier commit none did. The calls to the stores are again the largest part: about 11,000 in either window. The trash's clients now begin before the finish, as version 10 lets them. The budget, the seeds and the workload's code are unchanged, so **the long form of the test fails.**
