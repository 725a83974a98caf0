// Package witness has the rules by which stores are part of every metadata quorum. It does no I/O.
//
// Meta machines can go back in time, with their identities and even their memory, and nothing on them can
// tell. So each group names a panel of stores in its own state, and answers nothing without a majority of them.
// Any two majorities share a store, so old metadata always meets one that has seen what it lacks.
//
// The panel goes back with the group, so old metadata asks an old panel. A change therefore has two
// steps, like Raft's joint consensus, and a majority of the old members knows of the first before the second is taken.
//
// # A change is witnessed before it is answered
//
//   - A leader holds back the answer to a change until a majority of the panel has it on disk: either a committed
//     position at or after it, or the entry itself. All changes that wait share a call. After twice the usual time, and
//     10 ms at least, two more members are told too, and from 50 ms on all. One that was late goes to the end of the line.
//     Commands whose loss harms
//     nobody do not wait, such as the renewal of a lease or a note that some cleaning up is done.
//   - A shard's leader sends users' changes while the logs write them. A store keeps them as a tail after its
//     position: only commands, of that position's term, and at most 1 MiB. They are encrypted and authenticated with
//     a secret from the shard's log, which changes with each term and each removal of a replica. Everything else, and
//     all of the root group, is told as a position once it is applied, which takes a round more.
//   - A call has only the stamps of the entries that the store has been sent before. A store that lacks one takes nothing.
//
// # A read asks the witnesses too
//
// Each query asks a majority while it asks the followers, because replicas that resume from a memory snapshot hold no
// election. For the same reason it waits until the leader has applied what they report, if that was in its log when
// the query came. It also waits until the panel has the changes that it sees. So does garbage collection. A lookup of
// a file with one name waits for neither, if all that is in flight is appends to other files. Queries that leave
// with a round of changes are confirmed by the answers to that round's calls.
//
// # A new leader has all that was witnessed
//
//   - A shard elects a leader only once a majority has agreed, and its leader steps down after five seconds without
//     one. The root group's does neither, as stores join through it.
//   - A shard's candidate that has its votes seals a majority of the panel, which then refuses earlier terms and
//     answers with its tails. If one extends the candidate's log, it adopts those entries and campaigns again. So a
//     write that the logs lack is finished, whether the power failed before its answer or the machines went back
//     after it. A store whose tail contradicts the log counts for nothing until a majority has the log's own entries
//     there. If that leaves no majority, the shard stops as an old copy.
//   - A candidate whose voters have mostly restarted first asks all stores. It is elected only if a majority of its
//     panel answers, and its log has every position that any store has seen. A group that has no panel yet needs a
//     majority of all stores, or all of them where it would need its whole panel, and names its first from those that
//     answer.
//   - While no replica of some group answers with all that the stores have seen, because they are behind, empty or
//     down, no other group starts either. The exception is a minority that has merely lagged: each meta node notes in
//     its folder, once a second, how far the groups of other nodes have come, and folders that have heard of all that
//     it lacks are no copy from before that. And while the root group runs, nobody waits for nodes that are down and
//     share no group with one that is up.
//   - Nor does a group start on restarted replicas while another has only restarted ones and lacks a majority of its
//     own panel, which alone may know that both are old.
//
// # Panels and positions outlast every change
//
//   - The root group's leader plans the panel's members, and each group follows the plan in two commits, as in Raft's
//     joint consensus. After the first it needs a majority of both the old members and the new. It makes the second
//     once both have the first, and then commits once more, so that a restart remembers it. So old metadata, which
//     asks the old members, hears of the change.
//   - A store keeps one position for each group, for good, whether or not it is in a panel, and any store may object.
//     Those that lag are told three at a time, each second, and only what a majority of the panel has. Until a leader
//     has made a change, it tells them its first entries once a majority has not objected. It overwrites the
//     checksummed files WITNESS and WITNESS.copy in turn, which takes one fsync and no new room. Tails go to a ring,
//     WITNESS.ring0 and WITNESS.ring1, which has each entry once, grows with the load to about 8 MiB, and goes after
//     20 idle seconds. Without room to begin one, a store keeps positions alone.
//   - A store without a position is given one only after the whole panel was asked, a majority has answered, and none
//     has objected. One that has slabs and neither file counts as absent at a restart until then.
//   - A position includes its entry's time stamp, and a store moves on only from one that the leader has found in its
//     log. So new entries do not pass for lost ones. The log does not last, so a replica's state keeps the stamps
//     that are not witnessed yet, and log/REFUTED the positions that it has written over.
//   - Each position carries an HMAC whose key only meta nodes have, so a store cannot make up an objection. A store
//     that has saved just what a leader sent says only that.
//   - A roster with new buckets, rules, keys or orders of the operator is handed out only once the panel knows of
//     them. Until then heartbeats get the one before. A replica tells the panel itself before it lends its roster to
//     a node without a leader, or keeps it in its identity. Only stores get a roster at once, as they need one to be
//     told anything. No node takes a roster whose last such edit is older than its own, unless the panel confirms it.
//
// # What a panel tolerates
//
//   - A store counts while it can overwrite two small files, which a full disk allows, except on a copy-on-write file
//     system such as btrfs or ZFS.
//   - Requests are as slow as the quickest majority of the panel. If its fsyncs take several seconds, some requests
//     get 429 or 503.
//   - A group takes about five seconds to give up on its panel. Until then, the status may call it overloaded.
//   - The root group needs no panel to replace its leader, admit nodes or record their addresses. It does need it if
//     it has no majority of replicas that have stayed up. The status answers in any case.
package witness
