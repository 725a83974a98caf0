# Busy seeds of the simulation passed its limit on steps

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
`TestALeaderThatDiesDuringALongEntryIsGivenUpAsSoonAsAnyOther` failed. After one split, the higher id now gives way in the pre-vote.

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
