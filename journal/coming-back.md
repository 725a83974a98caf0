# Coming back with an old or empty disk

**The problem.** Raft trusts a disk to remember what it acknowledged. A replica restored from a backup does not, and cannot
tell. With a peer that merely lags it is a majority, which elects a leader that lacks saved writes. With the rule below
replaced by a plain majority, `TestOldDiskAndDeadPeer`, `TestEmptyDiskAndDeadPeer` and the seeded `TestChaos` all fail.

**The rule** (`internal/raftgroup/standing.go`). A replica is *blank* until it has once been confirmed on its disk,
*unconfirmed* after each restart, and *confirmed* once it has applied an entry that carries this boot's nonce. Replicas are
a quorum if the confirmed ones are a majority, or those that are not blank are a majority plus one, or they are all the
voters. It assumes one stale disk at a time. The price: of three replicas, one dead and one restarted stop the group until
the dead one returns, and a new cluster needs all its founders once. The status says who is missing.

**Where it is enforced.** In a gate in front of the library, so that the library stays unmodified. Granted votes are held
until they are a quorum. Acknowledgements of appends and of reads are passed on only as far as a quorum has reached.

## A blank replica keeps its id

The plan was that an empty disk joins as a learner under a new replica id. Instead the node creates an empty, blank replica
under its old id when a message for the group arrives, and gets a snapshot. A blank replica counts only in a quorum of all
voters, where everyone who remembers is present too, so until it is confirmed it adds no more than a learner would. The new
id would have cost three changes of members for each group, someone to drive them, and a map from replica ids to nodes.

## What the rule alone misses

Each of these was found by reading the library against the rule, before any test failed. Each has a test that fails
without its remedy.

| what goes wrong | remedy |
|---|---|
| The leader remembers how far the follower's earlier boot had matched, and never sends those entries again | It starts a new term at once, the only way to make the library forget. So a follower's restart costs one quick election |
| A heartbeat's commit index relies on that same memory: the library panics, or commits another leader's entry | The follower believes it only as far as it has acknowledged in this boot and term |
| A leader rolled back to before its own election wins the same term again, as the library repeats a vote | A vote is given once, and names the boot that asked for it |
| A replica that never heard of its removal is elected by dropped ones, which answer as blank: all of its voters | A dropped replica leaves a marker, and does not vote until a snapshot replaces that |
| A snapshot skips the entry with the nonce | The leader proposes it again |
| A group of one answers a read from the commit index that it found on disk | No read starts before an entry of the leader's term is applied |

A leader that hears a majority but no quorum also resigns, so that it does not keep those followers from voting.

## How it was checked

Named races and `TestChaos` run the real hosts in the seeded simulation: power cuts, pauses, one-way cuts, lost, repeated and
late messages, and old or empty disks, on three and five voters, while clients check every read against every saved write.
1,800 seeds passed. Then 19 safeguards were removed one at a time. Eight removals went unnoticed, random faults and all; seven
got tests of their own, most with a scripted peer, and the eighth showed that the test for dropped replicas had cut the power
before the drop was durable. All 19 are now caught. `TestChaos` does not change members.

**Not covered.** A disk so old that it names voters which no longer overlap the present ones can form a group of its own: a
copy from when the group had one voter elects itself. So can a removed replica whose former peers were all wiped rather than
dropped. Do not restore a metadata disk from before a change of members; empty it. [changing-members.md](changing-members.md) later closed all but the group of one.

## Three changed tests, checked by someone who did not write them

Each change was undone in turn, against the unchanged product. None hides a wrong answer, and none loosens a limit.

| change | without it | verdict |
|---|---|---|
| `fallBehind` writes 5 KiB more, and the size bound grows by as much | The leader has not trimmed its log, so no snapshot is sent: three tests fail, on their own premise | Stricter, as they now meet a snapshot. The slack stays 1 KiB beside a copy of 3.5 MiB. The first version was never committed, so it was rebuilt from this description |
| `settle` also wants each replica to call itself confirmed | `TestCrashWhileASnapshotArrives` fails on seed 0 with a read that is *refused* for want of a leader. By reading: the leader still vouched for the follower's earlier boot, and a restart costs an election | Stricter: more must come true in the same time |
| `drop` waits for the flush | Everything passes, even with the marker of a dropped replica left out; with the wait, that is caught on seed 0 | Stricter about the marker, but no test cut the power *before* the flush any more. `TestDropsUndoneByACrashDoNotReviveTheOldGroup` brings that case back, and passes |
