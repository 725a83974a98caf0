// Package catalog is the replicated state machine of one metadata shard: names, entries,
// layouts, holds, leases and slab records, and every rule about them.
//
// It is deterministic. Commands and the time come in through the Raft log; results
// go out. Its only I/O is through the key-value store that it is handed.
//
// Begin with state.go, which lists the parts of a shard, and keys.go, which lists what they store.
// The files that are being appended to lie in package hot, which changes none of those keys or values.
// Shard.apply dispatches the commands of commands.proto, and View.Ask the queries of queries.proto.
//
// # What a shard stores
//
// Receipts are stored in log order, in side files, and go after 12 to 15 minutes. Their index takes about 4.5 bytes
// of memory for each. Its finished layers are saved too, so a start reads the receipts of at most three minutes.
// Those that came with a snapshot, or before version 11, lie in Pebble, and are all read. The root group keeps the
// receipts of calls on buckets and keys. The failure of a client's conditions has a receipt too, under its key, name
// and conditions, and is looked for wherever a success is. catalog/refusals.go has the details.
//
// Searches and followers read the feed of a prefix, which has two parts. A shard stores a departure for each name
// that a file loses, since no listing can show that afterwards. Other changes are only in the memory of a replica
// that has been asked for them, by log index, so an append writes nothing for them. If they are lost, the follower
// lists once.
//
// Once a backup has asked for a cursor, a shard notes each file's id at its first change behind the latest cursor.
// Repacks are not noted. This change feed is bounded by the number of files, and stops by itself if nobody asks for
// cursors any more. A reader whose notes are gone takes a census.
//
// Recently used names, entries and holds are cached in their encoded form, which gives Go's garbage collector nothing
// to scan. A node divides 64 MiB for that among its replicas.
//
// Pebble's scans must step over deleted keys until those are compacted. When a scan meets very many, its range is
// compacted at once.
//
// A shard also remembers for 12 to 15 minutes how each link ended: the file's size then, and whether it had expired.
// A follower that finds its file gone learns from this whether it has had every byte.
//
//   - A busy leader answers as soon as it has applied a command, but writes its changes back only when somebody
//     reads, or after 200 ms.
//   - Receipts and the images of hot files lie in side files in the folder state. Those are synced before Pebble gets
//     the changes that go with them, and the list of their names. A node does not start if a listed file is missing,
//     short or another's.
//   - Appends that travel together are logged as rows of about 70 bytes: the first whole, and each further one as its
//     differences, also in conditions and expiry. A shard applies a row as it does any other change, and answers a
//     success with a row too.
//
// # Hot files
//
// A file with one name becomes hot at its second small write. Its entry and its newest pages then stay in a table in
// memory (catalog/hot), so a staged extent is usually repacked before Pebble has seen it. Each checkpoint saves the
// table as a compressed image in a side file, and a replica whose image is missing or damaged does not start.
//
// The table is a cache under the shard's keys, and changes none of them or their values. Commands, queries and
// snapshots all read through it. So each replica chooses its hot files by itself, and one that gets a snapshot
// receives them as ordinary records.
//
//   - A node's replicas have 192 MiB for it, which is about 150,000 files. Further files stay in Pebble.
//   - Beyond 1,024 pages of one file, or about 7,000 extents, the older half goes to Pebble.
//   - After 45 to 90 s without a change, a file goes back to Pebble. So does one that gets a second name or is
//     renamed.
//
// # Bounded commands
//
// A shard applies one log entry at a time, so a slow command would delay all its users. The commands of one entry
// therefore share a budget of 4,096 extents. Work beyond that is left for later, or the command is turned away
// unchanged and sent again. Files with many names have a second budget, for their names, and files that have missed
// many changes of rules a third. Two kinds of work would otherwise grow with the file:
//
//   - An overwrite, a truncation or the completion of an upload may remove or move any number of extents. Its commit
//     makes the new version, and records the remaining work as a pending edit. A request that needs this file's
//     layout first helps to finish the edit, so nobody sees half of a change. If no request comes, the reclaimer
//     finishes it.
//   - Moving the horizon extends the hold of every extent. So when a file reaches 4,096 extents, its holds get an
//     unlimited lifetime, once and for all. This wastes no space, because lifetimes never delay a deletion.
//
// # The trash
//
// Just before a file loses all its content, the same commit hands its extents to a new entry, by a pending edit if
// they are many. The file itself ends or goes on as it would without a trash. The new entry is an ordinary file, so
// it holds its slabs and is repacked. It expires with its time in the trash, and never after the original would have,
// so no hold needs raising. Its own shard binds a hidden name for listings. A restore is a rename of it, and a purge
// a delete (catalog/trash.go).
//
// A file that is renamed over gets there only when its transaction is tidied up. So its frozen link has a hidden name
// too, and a listing that meets one finishes that transaction and looks again.
//
// # Buckets and their rules
//
// The roster holds the buckets' rules, and each shard commits a copy to its own log, so that all its replicas apply
// the same rules at the same point. The gateway that changed the rules delivers that copy. A shard that missed it
// gets it from its reclaimer, or from the next gateway that creates a file there.
//
// The state machine gives a new file its default expiry, and a place in a queue for going cold. Writes leave that
// place alone; a check that comes too early just schedules the next. When a rule for going cold changes, the shard
// walks once through the names under its prefix, one page in each commit.
//
// A change of a lifetime holds for any number of files from one small commit on. The shard only records what has
// changed for which prefix, and when. Whoever loads an entry first applies the changes that the file has not followed
// yet and was alive for. Sweeps then walk through the shard's files, store their new expiries, raise their horizons
// and holds, and drop the records. Until then the records stand in for the longer holds. A shard may skip a revision
// of the rules, but must not skip such a change, so the roster carries each one until a gateway has seen all shards
// take it.
//
// A shard that is stopped or cut off cannot tell what it has missed. So it records until when its rules are
// confirmed, and a rule ends no file whose expiry is later (catalog/confirm.go). Before a sweep, the reclaimer reads
// the shard's time, asks the root group for the rules, and commits both. A gateway does the same for a request that
// meets a due file first. A change counts from when the root group stored it, but never from before the confirmed
// time, so a file that was gone stays gone.
//
// Gateways write to a bucket on the strength of their cached roster, so deleting a bucket has two phases. The root
// group first marks the bucket. Then every shard stops accepting new names from gateways with an older roster, and
// shows that the bucket is empty. Only then is it removed. A writer that meets the mark cancels the deletion.
//
// # Usage and quotas
//
// Each shard stores what each bucket has in it. No command keeps those sums: the table of entries notes what an entry
// counted for when it was loaded, and adds the difference when it writes the entry back. So they always equal a
// recount, and a run of appends to one file is added once (catalog/usage.go). Files of an earlier version are counted
// once, in the order of their ids, about a thousand in each commit.
//
// Every second, each meta node sends the root group's leader the sums of the shards that it leads, in one call. The
// leader adds them up in memory, and answers with the buckets that are full. When that list changes, the node commits
// it to its shards. A shard then refuses what would add to those buckets, after it has looked for the request's
// receipt. Gateways take no part.
//
// # Write times
//
// A byte has the second in which its file first grew past it. So times never fall within a file, and a period is one
// range.
//
//   - An appended extent has its commit time. A repack turns those into a time index, about three bytes for each
//     second with writes, and stores it as the last bytes of the new chunk. So it is checksummed, copied, striped and
//     deleted with the data. The metadata keeps only the chunk's first and last second and the index's length, in at
//     most 16 bytes.
//   - An overwrite takes over the times of the bytes that it replaces. If those are in an index, the shard refuses
//     the first commit, and the gateway reads them and sends them along. So overwriting repacked appends takes two
//     commits, and needs their stores. The times then lie in the new extent until the next repack, as do those of a
//     restore.
//   - To find a period, the shard bisects the layout. The gateway then reads the indexes of the chunks at the two
//     ends.
//
// # Late requests
//
// A request cannot outlive its receipt. A gateway notes when a request arrived, and converts that to the shard's
// clock, which it hears with each renewal of its lease. Each commit carries the end of the request's term, which
// comes before a receipt could be gone. The shard refuses it after that. A gateway that has not heard the shard's
// time for a minute asks for it first, as the clocks may have been set back.
//
// An older request cannot undo a newer one. A file remembers when its last write began to arrive, and a tombstone
// does so for a freed name. The shard refuses a change that is older than that. The gateway sends it again with a
// newer time only if its client is still connected and the request has not stalled, as the connection may be a
// proxy's.
//
// Doubt counts against the request that has no answer yet.
//
//   - An arrival is a span, from when the socket was last known to lack the request until it was first seen. It is a
//     moment unless the gateway stood still or did not read, which a timer notices (base/tcp). A request is judged by
//     the span's beginning, and its file remembers the end.
//   - A gateway knows the shard's clock only to within a round trip, and not at all if it was set back. So a change
//     passes a write only if it is shown to be the later one. Two that one gateway has taken are compared by its own
//     clock. Another gateway's write must have begun by a time that this one had heard. If not, the refusal says how
//     long ago it began, and a second try passes that write and no later one. The root group does the same by log
//     index.
//
// These mechanisms keep these refusals from failing a request that deserves to succeed:
//
//   - Two writes to one name lay unread on one connection, so their spans overlap. The second follows the first: it
//     takes over that one's date, unless another connection's write to the name lay unread too
//     (gateway/httpserver/stamps.go). A recorder's connections count as one.
//   - On a busy file, a newer write gets ahead of every try. A change that is refused twice for that alone sets a
//     barrier. Later writes wait for it, which takes one round trip. If its gateway fails just then, they wait half a
//     second, or up to four if earlier barriers were too short. A link or a rename needs one only for its decision
//     (catalog/barriers.go).
//   - A write's name keeps changing hands while the write is on its way. After two such losses and a second, it
//     steadies its names with barriers. Deletes, links and renames of those names that came over a second after it
//     then wait for it. Other writes go on. If its gateway fails, the barriers run out after four seconds, or up to
//     ten where commits are slow.
//   - A read's name keeps changing hands. After two such losses, the meta node that has the name asks the file's
//     shard itself (meta/follow.go). Nobody waits for a read.
//
// A late request that undoes nothing is carried out all the same.
//
//   - An append is stopped by no later write.
//   - A PATCH, a truncation or a link is not stopped by a change of the file's expiry, tier or metadata. After a
//     change of metadata, the first two get 503 if they would erase a checksum or a client's time of modification.
//   - A PUT of the HTTP API is not stopped by ?tier.
//   - A PUT without an idempotency key, an invocation id or conditions is not stopped by an ?expiry or ?tier that had
//     no conditions and is known to have come later. The file keeps what that has set, so a client that still reads
//     gets 503. Otherwise the PUT is dropped, and its repeat is a new write.
package catalog
