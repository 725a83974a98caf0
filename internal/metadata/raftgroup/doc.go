// Package raftgroup is multi-Raft: it hosts many Raft groups on one node, on top of etcd's
// Raft library. The groups share one write-ahead log (package wal), one key-value store,
// and one stream of batched messages, called envelopes, to each peer.
//
// Raft trusts every disk to remember what it acknowledged. This package does not, because a
// disk may be restored from a backup or replaced. A replica that has restarted counts for less
// in a quorum until it is confirmed to be up to date (see RecoveryState and isQuorum). The
// library knows nothing of this, so the methods named gate... pass it only those votes and
// acknowledgements that it may count.
//
// Each group has one mutex. Whoever steps the group also drains what that produced into three
// queues that never block: the write-ahead log's, the outbox and the group's applier's.
// A command takes this way:
//
//	propose.go      the leader offers it to the library
//	drain.go        the library asks for it to be sent and written
//	persist.go      each replica makes it durable, and then acknowledges it
//	acknowledge.go  the leader counts the acknowledgements
//	applier.go      the state machine applies it, and the proposer gets the result
//
// # Timing and the log
//
//   - Nobody waits for a follower's results, so a follower applies commands in runs, every 200 ms. One that lags by
//     0.6 s is not handed the lead, and sweeps wait for it. At 3 s the status calls it behind.
//   - A leader sends heartbeats every 100 ms, but only every 300 ms to a follower that lacks nothing.
//   - To confirm a read, the leader asks only the followers that were quickest last time, and the others too after
//     twice the usual time, or 2 ms.
//   - A node keeps 128 MiB of log beyond its last checkpoint, and a leader up to 512 MiB for a replica that has been
//     silent for less than 90 s: about 40 s at 150,000 appends a second. A replica that is further behind gets a
//     snapshot. Its leader keeps the log after that snapshot in memory until the replica has caught up, within 2 GiB
//     for all of a node's groups. If that is too little, the status says so. All of these shrink in a small cgroup
//     (package budget), and logmemory.go bounds the log since the last checkpoint.
//   - An election may need the vote of a slow disk, so its timeout doubles with each one that times out, until the
//     group commits again. The wait for a silent leader does not grow.
//   - A leader that is to leave its group hands over to a replica with a slow disk only if there is no other. That
//     one does not hand the lead back.
//
// # Who leads
//
// Package leaders decides that, and judging.go carries it out. Its measurements come from stutter.go (how long the
// machine stands still), quickdisk.go and slowdisk.go (how long the log takes, and whether it hangs), reach.go (whether
// the stores answer) and vitals.go (the load, and what the peers tell).
//
// # Unconfirmed replicas
//
// A restarted replica is unconfirmed until it has applied a log entry that carries its new incarnation number, which
// proves that it has caught up. A quorum that counts an unconfirmed replica needs one member more. For example, if
// one of three replicas has restarted, the other two are a quorum, and so are all three, but the restarted one and
// just one other are not, unless the marks and the panel vouch for it.
//
// # Marks
//
// That rule survives one old disk. For more, each meta node keeps a mark of each replica in its identity: its term,
// its vote and the end of its log. The mark is on disk before anyone hears of a write. It is fsynced at the same time
// as the log, and holds a copy of that write, which a log that ends just before it takes at the next start. Only a
// vote, a snapshot or a write of over 1 MiB is marked after the log's fsync. A replica that starts behind its mark
// takes the term and vote from there, and says with each vote where its log once ended. A candidate needs a majority
// of voters that never had more than it has. While some group cannot find one, no group starts on restarted replicas,
// as they may all come from old copies of the same moment. Each message also tells its receiver the latest of its
// marks that the sender has heard of, by number. So a node that has gone back together with its memory finds out, and
// counts as restarted.
//
// # Timelines
//
// Two histories of one group never pass for each other.
//
//   - The new leader's first entry begins a new timeline with a random id, as in PostgreSQL. An old copy that ran on
//     and reached the same log index is therefore not mistaken for the original.
//   - "quarry recover" forks a log, and the history that it gives up has the same indexes and the same or higher
//     terms. So each Raft message and snapshot names its sender's last committed recovery, and replicas that differ
//     in it do not hear each other. One that lacks the recovery's entry starts again empty, once most stores that
//     answer confirm that recovery. To the replicas of that recovery it then counts as unconfirmed, as it has
//     forgotten nothing that it promised them, and only the mark that it started with can object. To all others it is
//     a new disk.
//   - A rollback may go unnoticed all the same. So in each new timeline, ids and the roster's version skip ahead to a
//     floor that follows the clock, and a writer commits no chunk until it has found the records of its open slabs.
//     Skipped ids do not count as deleted until "quarry recover". An older file's version skips to the floor at its
//     next change, and its ETag with it. A recovery needs no right clock, as it also passes the highest floor that a
//     witness has seen. If wrong clocks have left a node's roster or a shard's rules ahead all the same, they take
//     the lower version once the root group has confirmed it. A gateway that leaves a slab sends its record along, so
//     a shard that has forgotten the slab learns of it again. Without that, readers ask the stores for its copies.
//     After each new timeline, and once an hour, a repacker or its stand-in looks through the shards' holds, and
//     rescues the files from such slabs.
//   - Every order to seal, replace or delete a copy names its timeline. A store follows a new timeline only after the
//     leader has found the store's position in its own history.
//
// # Vouching for a restarted replica
//
// A majority that is no quorum, because some of it has restarted, waits a second for the others. Then it elects all
// the same if none of it is empty, each restarted voter has a mark that is not ahead of the candidate's log, and the
// stores agree as above. The leader counts those voters in full for its term.
//
// Without a confirmed majority, a candidate must hear every voter or every store of its panel. A voter that is empty,
// or whose mark is ahead of the candidate's log, counts as unheard. So does a store that has no position of the
// group, or has found it on a marked folder, unless all voters' marks show that nothing is missing. While any group's
// mark is ahead of all its logs, all groups wait in this way. A restart on the same marked folder adds no such doubt.
// The store recognises it by a count that it raises each minute, in slabs/WITNESS.doubts and in its identity's
// marked-generation. A group also does not elect while most of its voters are empty and have marks, as those could
// then commit among themselves.
//
// A voter whose whole machine has gone back may have forgotten a vote. So the candidate's term leaps by over a
// million, and it seals the panel with that term, in the root group too. No earlier leader is witnessed after that.
// Such a leader may have applied entries that no client has heard of, and that the new one lacks. Its answers show
// that, and it then counts for nothing. It starts again empty once the panel has witnessed the new leader, or has
// that leader's seal and has witnessed any leader after its own log. For that, a replica of the root group seals its
// elections for 5 s after it has had to give up the lead beside such a follower.
//
// # Clocks
//
// A leader checks each time stamp against a majority of the replicas' clocks.
//
// Meta nodes also compare their monotonic clocks. That tells a clock that was set back from a message that is late,
// and shows a node whose virtual machine was paused how long it stood still. It believes that only of a peer that has
// ticked through that time, and not of one whose clock has jumped. A node whose own monotonic clock leaps by over 150
// ms may have been paused, or the clock may be faulty. It holds its commands until a round trip has shown which, and
// takes off what the clock has gained on its peers'. A suspension leaves no such trace, so a shard's leader stamps a
// change only after a quorum has answered a heartbeat that left after the change came. Each group keeps its own time,
// and does not move to nodes most of whose clocks are over two seconds off.
//
// A silent node's clock is carried on by the leader's monotonic clock. If that parts from the others' meanwhile, and
// no majority of running nodes agrees on the time, the stamp has two bounds. A suspension counts as parting, because
// a peer's racing counter looks the same. It has two as well if a slow link hides which of two clocks the third
// agrees with (raftgroup/slowlink.go). The log's time follows the earlier one. A file that is written then remembers
// the distance to the later one, and is kept for that much longer, as is its receipt.
package raftgroup
