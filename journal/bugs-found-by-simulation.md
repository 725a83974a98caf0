# Bugs found by simulation

Seeds are those of the day. A change to what nodes send gives a seed another history, so each bug has a test of its own.

## A copy that repair reserved stayed for ever

Seed 1971: ten minutes after healing, `fsck` still counted one orphan of 147 bytes. The log showed two meta nodes
repairing the same slab across a change of leader; one replaced the copy, and the other was refused at the very second of
the orphan's last write. By then it had reserved a copy and filled it. A store keeps a reserved copy, and only the next
repair of that slab ended a reservation; a slab that was whole again never had one. The survey now gives up each
reservation that it finds. The tree had moved on and the seed no longer replayed, so the cause was read from the log, and
then shown by `TestACopyThatWasNeverPutInPlaceIsReclaimed`, which fails without the fix.

## A file's version rose after the rename that caused it

Seed 838, one of the first 2,500: a rename replaced one of a file's two names, and a read through the other name still
saw the old version after the rename had been seen to take effect. The check on real machines found the same within
minutes; the fix is in [bugs-found-on-clusters.md](bugs-found-on-clusters.md).

## Where the simulation itself was too kind, or wrong

- **It could not catch a missing fence.** With the fence taken out, 3,000 seeds passed. Its clients always cancelled a
  request after 30 s at most, a lease lasts 45 s, and so no paused gateway ever woke with a commit still to make. Half of the
  abandoned requests now go on, and faults lie in wait for a call instead of striking at random times. The same bug then
  failed 3 seeds of 204. Only planting it showed this.
- **Diverged replicas hung it instead of failing it.** With a vote from an old disk planted, leader and follower answered
  each other without end and simulated time all but stopped. A run now fails at 120,000 steps within 30 s; in 2,500 sound
  runs none reached 100,000.
- **Unanswered writes made the search for an order explode**, as each could be a no-op at any place. One that never took
  effect is now ordered after everything else.
- **Four false orphans** (seeds 4, 332, 388 and 993): one fault put an old disk into a store that another had just removed
  for good, so nobody ran to sweep it. A lost machine now takes no disk; the check is unchanged.
- **The test of planted bugs depended on luck.** It stopped at the first three failures of any kind, and once those were all
  storms, where it wanted a wrong answer. It now goes on, within the same 3,000 seeds, until the failure that it wants.

## What the models added

`model/comeback.pml` needs two rules beyond the quorum of standings: a vote is never repeated within a term, and a vote counts
only for the boot of the candidate that asked. The Raft host had arrived at both on its own.

## What the first 100,000 seeds found

On 586b17a, 38 of seeds 1 to 100,000 failed, in three ways. The 9,000 seeds run before had shown none of them.

- **35: an append in a batch landed behind a later one.** The first append had `If-Match: *` and was refused, the second
  created the file, the answer was lost, and the entry was proposed again: now the first succeeded. Successes were
  remembered and refusals were not. A batch's refusals now leave a receipt for that attempt
  (`TestARepeatedEntryRepeatsItsRefusals`).
- **2: unhealthy ten minutes after healing** (48820, 66148). The pause between surveys was ten times the last survey's
  length, and a survey during which its node was paused for a minute seemed to have taken that long. So repair could
  sleep for over ten minutes. The pause is now capped.
- **1: a storm of messages** (82450). With too few stores up, each lane recorded a new slab four times a second, only to
  fail on it. It now backs off to once a second.

The last three seeds pass with their fixes, though a fix also changes the history that follows it.
On 1b8aeb2, with all three fixes, seeds 1 to 100,000 pass: 4,545 simulated hours.

## Three seeds that a review left open

**800177: the fix was not complete.** `TestANodeThatDiesAsItDropsAReplicaDoesNotReviveTheOldGroup` now plays that story, and reads
a lost write if a replica is dropped before the roster is kept. My first four scripts passed on the old code too: the node that
left knew of it anyway, most likely from a replica of the root group, which it had or was given next. Reading for the script showed two more ways
to revive an old group with one wiped disk. No seed had met them; each gave a stale read in its test before the fix.

| what went wrong | test |
|---|---|
| Only an *empty* replica asked the roster whether it may vote. A former member with a rolled-back disk voted, and stood, as a member | `TestFormerMemberWithAnOldDiskDoesNotReviveTheOldGroup` |
| Only *votes* were withheld. A leader that slept from its election on needs none, and counted a former member's answers | `TestFormerMemberIsNoQuorumForALeaderThatSlept` |

A replica that is not confirmed, and has no vote by its node's roster, now says so in each message and is part of no quorum. By
reading, and without a test: a drop also waits for the kept roster to be of the group's present generation, as a slow write could replace
the memory of an earlier leaving. `model/comeback.pml` has fixed members, and covers none of this; [`members.pml`](model-of-members.md) came later.

**800634: the system was wrong, not the checker.** It looked like the lateness that the guarantees allow. But while the shard's time stood
still, a put at 100 s with a TTL of 2.6 s was given an expiry of 96.6 s: once time moves again, such a file goes *early*. A leader with two
clocks that disagree cannot tell which is right, but it has a clock that never jumps. It now carries on from the last time that it saw
agreed, kept between the two answers that the unheard clock could give (`TestTimeGoesOnWithOneWrongClockAndOneUnheard`).
Refusing writes instead would stop a shard that has its quorum. A leader that has seen no agreed time since it started is as before.

**800623: no loop, and only partly mended.** Counted by route, its 120,135 steps hold 34,023 Raft envelopes and 20,476 wakings of the
outbox, for about 1,500 commits and 1,100 reads on five or six replicas. Two parts were waste. An append without entries announced
commits, which the next heartbeat does too; and a leader asked two quorums four times a second while its move only waited. Without them, over
800 seeds, the median of a seed's busiest window fell from 36,757 steps to 34,940, and the mean window by 2.5 %. **Honest traffic can still
pass the limit:** seed 821650 did, alone of 2,000, with 32,172 envelopes. Not tried: asking only a majority to confirm a read, which would save about 7,000
steps there, but make reads wait for whichever follower stalls. The limit is as it was.

### What the next seeds found

- **A real storm,** in 4 of 800, from a change a few minutes old. A write that waited for a silent store went around it to a dead one,
  which refused at once, and so opened a slab each round trip: 2,644 calls in two seconds
  (`TestAWriteBetweenASilentStoreAndADeadOneOpensFewSlabs`). Each detour now takes a timeout. I first suspected my own fix, landed just before.
- **A repack that was not refused,** in 6 of 300, as new. A requested repack that started over in a narrower code planned afresh, and so took in a
  user's change. It now checks its digests first.
- **Unhealthy for good** (820525), by the test's own fault. It destroyed a store because there was one to spare, but that was the one
  being removed, which left a 4+2 stripe on five stores. The guarantees ask for more, and the status says so. See [replaced-tests.md](replaced-tests.md).

## 40,000 seeds with everything in (a7b529b)

20,000 each of `TestSeeds` and `TestReshaping`, in alternate thousands from 1,000,001. Four failed.

- **1020141: a write dated seven seconds back.** A meta node was paused, and its peer then cut off. On waking it read that peer's last
  messages, and took their times for the peer's clock. With the third clock hours slow, that stale reading was the majority's time, so a TTL
  would have ended early. A reading that is behind by no more than the silence before it now moves nothing
  (`TestMessagesThatWaitedOutAPauseDoNotSetAClockBack`, off by 8 s before the fix).
- **1011235: no write ever again.** One of four stores was lost while another drained, and the drained one was then removed, which left two.
  Only the start of a drain had been checked. Removal, which cannot be undone, now checks too (`TestADrainedStoreStaysIfAnotherHasDiedMeanwhile`).
- **1007409 and 1031361 still fail,** on the limit of steps, as 821650 above. They stop there, so their answers were checked only that far.

The first two pass with these fixes; no test was changed.

### The two storms were none

Both still replay on fab3093, so every step and message of the failing 30 s was counted there. (821650 replays on none of the eight commits tried.)

| | 1007409 | 1031361 |
|---|---|---|
| requests; nodes running; most replicas of a group | 967; 25; 6 | 984; 19; 6 |
| proposals, and appends that Raft sent | 1,474 and 6,205 | 1,582 and 6,777 |
| reads, and heartbeats that confirmed them | 1,227 and 5,171 | 1,286 and 5,381 |
| other heartbeats (300 ticks, four groups) | 4,559 | 4,757 |
| appends without entries | 540 | 601 |
| steps, in the whole window | 122,219 | 125,389 |
| steps in a window after the load | 43,117 | 38,522 |

That is 4.2 or 4.3 messages for each commit and each read, in groups with four or five followers: one each, and one answer. Nothing repeats, and with the limit lifted both
seeds pass every other check. I had expected waste, and found little to take out. Asking only a majority to confirm a read would make reads wait for
a follower that stalls; sending without the outbox would save 18,000 steps and not one message.

So the check was wrong: it bounded all work by one number, chosen for small clusters, while the requests are drawn without a bound. Over 17,562 windows of 3,000
seeds a request costs 48 to 62 steps. The limit is now 95,000 and 50 a request. That is **lower than before in 95 % of windows**, and it is higher only
beyond 857 requests.

To compare them, four storms were planted, and both limits judged the same 300 seeds of `TestReshaping` for each:

| planted | seeds failed by the old limit | by the new | by the old alone |
|---|---|---|---|
| a vote from an old disk | 29 | 29 | 0 |
| detours without waiting | 0 | 1 | 0 |
| a lane that backs off for 5 ms | 3 | 3 | 0 |
| a call to a group repeated every 10 ms | 38 | 45 | 0 |

My first version rose above 120,000 from 500 requests on, and missed one of the third kind (120,399 steps for 731 requests). The threshold of 857 was
chosen after seeing that.

## After the tallies and the relays

16,000 new seeds on e8b3692, half of them `TestReshaping`, had two failures; 32,000 on a8fdc31, three quarters `TestReshaping`, had seven. All
nine were in `TestReshaping`, and none gave a wrong byte. The two [false deaths](heartbeats.md) are told elsewhere.

- **2003315, a storm for 164 requests.** After each of many power cuts, every store's sweep for strays kept calling every shard: 4,050 calls in 29 s,
  from ten stores. At 400 stores and 64 shards that would be a real storm. A store now sweeps only while the root group answers
  (`TestAfterAPowerCutStoresLeaveTheShardsAloneUntilTheRootIsBack`: without that, each store calls over 100 times in a minute).
- **2020007, a requested repack that should have been refused.** Its first plan needed more stores than were left. A truncation committed between the
  check of that plan and the making of the next, which took it in and succeeded. The bytes were right. The next plan now compares the file that it reads with the last one's.
- **2027957, writes that never came back.** The test was wrong. It lost one of four stores for good while another was dead and being replaced, and nobody
  replaced the lost one: two stores cannot take a write. Its operator now does, if fewer than three are left.
- **2018797, 2020698, 2022446 and 2030926 passed the limit of 120,000 steps,** with 800 to 1,000 requests in the window. In a seed
  like them (2137 of 784fd16), three quarters of the messages were Raft's. Replicas have since been made to [send less](fewer-messages.md), which
  makes such seeds rarer, but not impossible.

Another 15,000 seeds on cc2b589 had one more over that limit (2014556), and **2014375, a drain that came back.** The network held one attempt at it
for seconds. The retry drained the node, the operator called that off, and then the first attempt arrived. Draining, undraining and setting the number
of replicas now carry a receipt, as calls on buckets do (`TestALateAttemptAtADrainDoesNotUndoItsCallingOff`).

## 20,000 seeds after sending less (bbeb0dd)

12,000 of `TestReshaping` from 9,000,001, and 8,000 of `TestSeeds` from 9,100,001. None passed the limit on steps. One failed: in **9002691** appends were never answered.
I suspected the new detours, and then the leases, as the error said that the metadata service did not answer. It was neither. Two stores were lost for good, each the only one of
its rack, and the three that were left shared the third. Writes then wait, as the guarantees say, and the simulation's operator counted stores but not racks. It now
replaces one of the lost ones in that case ([checked](replaced-tests.md)). **Left:** the error names the last thing that the write was waiting for, not the missing racks, and each such write goes on opening slabs until its time is up.
