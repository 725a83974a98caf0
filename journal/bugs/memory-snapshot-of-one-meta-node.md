# One meta node that was reverted to a memory snapshot made a shard deny a file

**How it showed.** An independent review reverted one meta node to a snapshot of its memory, while the second was paused and the third lagged. The first and the third elected a leader, which denied an acknowledged file, and the cluster never recovered.

**Cause.** A replica distrusted itself only after a start of its process, so the reverted one still counted as confirmed.

**Fix.** A node numbers the writes of [its marks](recent-meta-backup-loses-writes.md), and each envelope carries that number, and the highest that its sender has heard from the receiver.
A node that is told of a number which it has not reached has gone back. Before it looks at the messages, all its replicas draw new incarnations, give up any lead and count as unconfirmed (`raftgroup/reverted.go`). It is then one old disk like any other.

**Tests.** `TestOneMetaNodeThatResumesFromAMemorySnapshotDoesNoHarm`.

**Cost.** Two more numbers in each envelope.

**What remains.** A majority in which no node has known a later state of another cannot tell: all were reverted together, or the one that lags was cut off ever since the snapshot.
It answers until it next talks to a store, and its log may then differ from that of a node which did not go back. From inside, such a revert looks exactly like a pause.
Only a question to the stores in every read and commit could tell the two apart, and reads and failovers must work without most stores.
`TestMetaNodesThatAllResumeFromMemorySnapshotsDenyNoWrite` shows it, and is expected to fail.

**Review.** The reproduction passes. By reading: a reverted node also goes unnoticed if it writes more often before it hears from a peer than that peer had known it to.
