# One meta node with the history that a recovery gave up overwrote the other replicas

**Found by** a tester, on real processes.

**How it showed.** After `quarry recover`, one meta node came back with a folder from between the backup and the recovery, or had just been down during it.
With higher terms it won elections. Its groups then served nothing, or it sent its snapshot, and files that were acknowledged after the recovery were lost on all
replicas. With equal terms the logs seemed to match, and it applied new entries to the old state. If it did not win, it stayed behind for good.

**Cause.** A recovery forks the log, and Raft never heard of that. Both histories have the same indexes and terms.

**Fix.** One rule, in `raftgroup/givenup.go`. Each message and each page of a snapshot names the sender's last committed recovery: its count, and the index and
random id of its entry. Replicas that differ in it do not hear each other.

- A replica that has the entry in its log, and did not know that it is committed, learns so from the message. An empty replica fits any history.
- A replica that lacks the entry of a later recovery drops itself and starts empty, but only once most stores that answer have seen exactly that many recoveries.
  A peer's word is not enough, since the peer may be the one from an abandoned history.
- A recovery that the stores do not follow, or another one with the same count, deletes nothing on either side. The status names the node and the remedy.
- A recovery whose entry never committed is never named, so Raft treats it as any other entry.

**Tests.** `TestAReplicaWithTheHistoryThatWasGivenUpCatchesUp` and `TestARecoveryThatTheStoresDoNotFollowOverwritesNothing` in `metadata/meta`, and
`TestGivenUpHistory` in the simulation.

**Cost.** Messages, pages and the stored history have a new field (protocol 6, format 10). After a recovery each Raft message is about 20 bytes longer.
A replica that merely lagged when a recovery committed cannot be told from one that was given up, so it takes a snapshot too. Until it had, it counted as a new disk,
which [could stop a group](laggard-of-a-recovery-counts-as-empty.md).

**Review.** A tester also found [stores that turned foreign](given-up-leaders-turn-stores-foreign.md) and [a recovery that never finishes](half-done-recovery-never-finishes.md),
and noted that `storesFollow` compares only the count of recoveries. A store's point names its latest timeline and not its recovery, so there is no more to compare.
With two recoveries of the same count, a replica that has applied neither can thus drop itself on the word of the abandoned one's peer. By reading, that costs one replica's disk and no more:
an empty replica is part of no confirmed majority, so the stores are asked before that peer leads with its vote. No run has shown it, and the code is unchanged.
