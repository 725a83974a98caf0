// Package store is the node that keeps copies of slabs, and its client.
//
// # Staging files on disk
//
// An fsync that makes a file longer must also write the file system's metadata, and freeing blocks can stall a disk.
// So a store preallocates the file of a staging copy, and appends overwrite this padding. It reuses the file of a
// deleted staging copy (a spare) if it has one, and otherwise writes zeros ahead of small appends. It keeps up to 2
// GiB of spares for up to 20 s each, and takes none while it has less than 4 GiB of room.
//
// Old bytes in a reused file cannot pass for new ones, because a frame's checksum covers the slab's id. An empty
// marker file, *.padded, tells a restarted store to search for the copy's last frame. Sound frames that the search
// missed behind long damage can still be read. Sealing cuts the padding off. If the store has restarted, it first
// verifies the copy, which may come from a snapshot taken in the middle of an append.
//
// # Room
//
// A store sets room aside to repack the small writes that it holds. After a restart it does so again within seconds,
// if the shards answer. Until a shard has answered, the store takes 512 MiB (on a small disk, a sixty-fourth), and
// then sets room aside for all of that shard's copies. A record that it had staged compressed then counts at its
// plain length, as it may grow to that in its repack.
//
// # On a hard disk
//
//   - A repacker writes up to 8 MiB with one fsync.
//   - Scrubbing, both ends of a repair or a move, and deleting together get a third of the disk's time, counting 10
//     ms a seek and 150 MB/s. That is 29 MB/s, or 30 deletions a second. A repair or a move gets a second third, less
//     what users have taken in the last 2 s, unless the disk has staged an append in that time. The scrub gives way
//     to it.
//   - A call is hedged only after 200 ms more, or 2 s for a long write.
//   - Whether the disk is slow is judged against the other hard disks.
package store
