# One meta node that was reverted to a memory snapshot made a shard deny a file

**Found by** the review of 0742b95. Part of it was known before, as a limit in docs/guarantees.md.

**How it showed.** An independent review reverted one meta node to a snapshot of its memory, while the second was paused and the third lagged. The first and the third elected a leader, which denied an acknowledged file, and the cluster never recovered.

**Cause.** A replica distrusted itself only after a start of its process, so the reverted one still counted as confirmed.

**Fix.** A node numbers the writes of [its marks](recent-meta-backup-loses-writes.md), and each envelope carries that number, and the highest that its sender has heard from the receiver.
A node that is told of a number which it has not reached has gone back. Before it looks at the messages, all its replicas draw new incarnations, give up any lead and count as unconfirmed (`raftgroup/reverted.go`). It is then one old disk like any other.

**Tests.** `TestOneMetaNodeThatResumesFromAMemorySnapshotDoesNoHarm`.

**Cost.** Two more numbers in each envelope.

**Second fix,** for a majority in which no node has known a later state of another. From inside, such a revert looks exactly like a pause, so the stores must tell.

- [They know of each change](recent-meta-backup-loses-writes.md) before its client does. Each read of a file, a listing or the roster now asks a majority of them, three at most, while it asks the followers (`meta/witnessed.go`).
  A store whose point the leader lacks stops the groups, and neither the read nor a change is answered.
- Reverted nodes keep their timeline, so their next entries took the lost ones' indexes and passed for them. A point now has its entry's time stamp, and is compared with the log by term and stamp.
  A store moves on only from a point that the leader has checked.

Its tests are `TestMetaNodesThatAllResumeFromMemorySnapshotsDenyNoWrite`, `TestMetaNodesThatResumeFromMemoryAcknowledgeNothing`, `TestMetaNodesThatResumeFromMemoryDoNotWriteOverALostChange` and `model/witnesses.pml`.
It costs up to three calls to stores for each round of reads, without an fsync, and eight bytes in a point.

**What remains.** Reads must go on without most stores, so reverted nodes that reach no store which knows better give old answers. They are then exactly like paused nodes whose stores are down.
`TestMetaNodesThatResumeFromMemoryOutOfTheStoresReachDenyNoWrite` shows it, and is expected to fail. It is the same with over nine stores, if five of the first nine could not be told, until the others have heard.
A fork that meets no store which knows better before it has dropped that part of its log passes for good.

**Review.** The reproduction passes. By reading: a reverted node also goes unnoticed if it writes more often before it hears from a peer than that peer had known it to.
A review of the second fix got an old answer from reverted nodes that could reach every store, because an earlier outage had left those counted as silent. That is [mended](recent-meta-backup-loses-writes.md).

**Third fix,** for three edges.

- With seven stores or more, the three that a read asked could all have missed a change. A read now asks one more than may have missed it, and all meta nodes turn to the same nine stores first, of which five are told and five asked.
  `TestMetaNodesThatResumeFromMemoryAskAStoreThatWasTold` and `TestAllMetaNodesOfALargeClusterTellTheSameNineStores`.
  A round of reads costs four calls with seven or eight stores, and five with more. In a large cluster nine stores bear all those calls, and the fsyncs for which clients wait.
- A fork that the stores had stopped started at its second restart, which drops the entries that show it. A replica now keeps such points in `log/REFUTED`. `TestAForkIsRecognizedHoweverOftenItRestarts`.
- A reverted leader could pass the number that its peers knew by writing alone. Envelopes now also count those that came the other way, which only that peer can raise. That is 20 bytes more in each.
  `TestARevertedNodeIsNoticedHoweverMuchItHasWrittenAlone` checks the counts alone, as the simulation's snapshots are followed by a restart.

The marked test had stopped showing the bug, through [a fault of its own](../replaced-tests.md).

**Review of the third fix.** No current node was [taken for reverted or forked](rollback-freezes-roster.md). In the simulation, with 7 to 20 stores in two to four racks, every read was answered while one rack, or two of four, was dead, paused or slow.
Dead stores cost nothing. But a late store now goes only to the end of the nine. With two racks and over nine stores, each read takes 50 ms while the first rack is slow.
Where too few of the first ten answer promptly to make up the four or five, reads are as slow as the rest, up to a second.

**Fourth fix.** Reverted nodes out of the stores' reach are not quite like paused ones while a gateway remembers a later change. So a read or a change for which too few stores have answered now asks all gateways,
as a candidate does, and is refused if one has passed on what the leader lacks (`orGateways`). `TestAGatewayStopsMetaNodesThatResumeFromMemoryOutOfTheStoresReach` shows it.
The marked test passed with that, as its gateway was the writer. Its gateway now forgets, as after a restart, and it fails as before.
While most stores are down, each round of requests costs a call to every gateway, and a gateway that falls silent holds up those of one moment for a second. One that was taken over can then stop them, as it can stop a start.

**Fifth fix,** for a change that no store heard of, if the stores then answer. They agree, so the gateways were not asked.
Each request to a shard now names the last change that its sender has had acknowledged, and a leader that lacks it refuses (`isBehindSender`). So a gateway that knows better gives no old answer, and makes no change on top of the loss.
`TestAGatewayTakesNoAnswerFromBeforeItsOwnWrite` shows it. It costs about 60 bytes in each round of reads or commits, and no message. After such a loss that gateway gets 503 from the shard until it restarts.
The leader logs that once, and the status names the gateway after a restart of the meta nodes. The groups do not stop at its word, or a stolen gateway could prevent its own removal.

Other gateways still get the old answer: `TestAGatewayTakesNoAnswerFromBeforeAWriteThatOnlyAnotherKnowsOf` is expected to fail. The leader, the stores and the reader are then all as after a pause, so nothing marks the read that should ask.
Every read would have to ask every gateway, and wait a second for one that falls silent. A timer does not help, as the leader's has gone back with it. Stores could say that they were lately out of touch, but one that has only missed its updates does not know that.

**Closed** by [panels](../panels.md): nothing is acknowledged or read without a quorum of named stores. The gateways' part is gone, and the marked tests [were replaced](../replaced-tests.md#tests-that-demanded-service-without-most-stores) or pass.
