# A restarted replica counts in full once its mark and the panel vouch for it

**The problem.** With three replicas, one dead meta node and a restart of another stopped every shard of the two, until the dead one was back. After a power cut all three
had to return. [That rule](coming-back.md) dates from before the marks and [the panel](panels.md), when nothing outside the group could show that a disk is current.

## The rule

A majority of voters that are not empty may elect, though it is no quorum, if all of this holds (`raftgroup/vouching.go`):

| condition | against |
|---|---|
| It has waited a second for the others | needless work: a full quorum needs none of what follows |
| Each restarted voter has found its mark, and never had more than the candidate | old folders, even if the stores' have gone back too. With current marks this is plain Raft |
| The whole panel answers, no store objects, and no other group is outdated | a whole machine that has forgotten an acknowledged write |
| The term leaps to a multiple of 2²⁰, at least that far | a forgotten vote, which may have elected a leader that no store has heard of. The root group elects without its panel |
| The candidate seals the whole panel with that term | two leaps to one term, or a later leap to a lower one; and a paused old leader that has its last entries witnessed after the check |

The winner counts those incarnations in full for its term. Any other leader, such as a paused one, still counts them as unconfirmed.

**Forks.** Raft commits and applies before the panel has an entry. So an entry that no client has heard of can be lost with a whole machine, while a third replica has applied it.
The library does not notice: it acknowledges such a follower's commit index unseen. An answer now names that entry's term, the leader counts the follower for nothing,
and the follower starts again empty once a quorum of its panel has a point of that leader's term (`raftgroup/forks.go`).

## Options

| option | why not |
|---|---|
| Trust the marks alone | They go back with the machine, which the fault model allows |
| Ask a quorum of the panel | The first form did, and lost an acknowledged write. Two machines, each with a meta node and a store, save it while the third is down. One dies, and the other goes back. All that answers then agrees (`TestABareMajorityLosesNothingThoughAStoreHasForgottenToo`) |
| Hear the whole panel, but go on with a quorum of seals | The same test loses the write, if the one store that has it has it only in its tail, and answers last |
| Count a store in full if a leader has told it something since its start | It would spare the wait where no store has restarted. But a paused old leader tells it too, so this needs a proof that the leader was current. Not built |
| Commit only once the panel has the entry, so that nothing forks | The root group must commit without a panel, as stores join through it |
| Treat each such election as a recovery | A replica that had merely been down would delete all its shards, and two leaders of one term could mix their entries until the recovery commits |
| A random leap, or one by the clock, and no seal | Terms would be unique, but not ordered. A paused leader of a higher term could overwrite an acknowledged entry on replicas that have restarted since |

## What the model found

`model/comeback.pml -DPANEL` came before the code, and broke its first two forms.

- **Only vouched candidates sealed.** A leap's term spreads with the requests for votes. So an ordinary election could win the next term without a seal, and a later candidate then sealed a lower one.
- **Whoever first leads after a leap sealed its own term.** That took three elections to break: the leaper seals and leads, and wins the next term in the ordinary way, which a paused rival has meanwhile sealed.
  So the first leader after a leap must leap too, and only multiples are sealed in the root group.

It also showed that a store must judge a point by its entry's term, and not by that of the leader which sends it.

| run by hand, with `-DPANEL` | states, no error |
|---|---|
| `-DRESTARTS=0 -DENTRIES=1 -DELECTIONS=3` | 17 million |
| `-DRESTARTS=0 -DROLLBACKS=2 -DCANDIDATES=2`, which breaks `-DWITHOUT_VOUCHING_FOR_ONE_INCARNATION` | 60 million |
| `-DN=5 -DCANDIDATES=2 -DELECTIONS=1 -DENTRIES=1` | 46 million |

The simulation's `TestForgetfulMachine` ran before the seal was there. In 2 seeds of 60 the paused leader woke between the check and the first witnessed entry, and the group stopped for good.
With the seal, 280 seeds passed. Without the leap, seed 5 ends with two replicas that differ, and without the drop a forked replica stays behind. It did not catch a root group that seals nothing
in the 100 s that it was given, so `TestABareMajorityOutlivesRestarts` looks at a store's seal. The scripted tests also catch a missing check of the marks, of their presence, of the stores and of forks.

## Two known issues end with it

- [A laggard of a recovery](bugs/laggard-of-a-recovery-counts-as-empty.md) that is empty no longer matters: the other three of five are a majority.
- [A half-done recovery](bugs/half-done-recovery-never-finishes.md) waited because nobody got the votes, and so nobody objected. Now the two restored replicas object, and the operator's word lets them elect.
  That needs a quorum in contact as before, so no recovery gives up what a missing node holds, and they wait ten seconds for a longer log to win first.

## What remains

- A bare majority waits, as before, if one of them is empty, has lost its marks, or lacks something, or if a store of its panel is down. The status then names the missing meta node.
- A replica that has lost its marks writes new ones, and is believed after its next start. That is no worse than a whole machine that goes back.
- A store that was not sealed may hold a point of the forked replica, of which no client has heard. It then stops the group until `quarry recover`, as after [resumed machines](bugs/resumed-meta-nodes-mislead-stores.md).
  That takes a whole machine that goes back, a second replica that lags, a third that is away, and that store.
- The model has one register for the panel, which never goes back, one stale disk at a time, and no changes of members.
- A machine that resumes from a snapshot of its memory, with its store, looks as if it had never restarted. If the only other machine with the write is down, the rest cannot be told from a sound cluster
  that has lost that machine. This was found by reading, and has no test.

## Four of five need the whole panel too

Four restarted replicas of five are a quorum without any vouching, and asked only most of the panel. So two machines that went back with a witness lost a write, while its third replica and its other witness were down
(`TestFourOfFiveLoseNothingThoughTwoMachinesAndAStoreHaveForgotten`). There is now one rule for both sizes: a majority that rests on restarted replicas needs either every voter or every store of the panel.
The price: after a power cut that a meta node and a store of its panel do not survive, the group waits until one is back, the meta node even on an empty folder. `model/comeback.pml -DSTORES` has this rule for three replicas, each with a store on its machine. It does not have five.
