// Package repack rewrites a file's small extents into large ones while users keep
// writing. It copies off to the side, and then asks the file's shard to swap the
// copy in if the digest of all that it consumed still holds. No user waits for it,
// and whatever it leaves behind when it fails is garbage that others collect.
// In the field's words, it is size-tiered compaction under optimistic concurrency control.
//
// # Scheduling
//
//   - A file is due 30 s after its first unpacked write, or at once when it has 3,072 unpacked extents or 2 MiB of
//     them. Files that readers find fragmented go first. Where hundreds are queued, a repacker with time to spare
//     takes them up to 20 s sooner, so that they come in no wave.
//   - One swap covers at most about 32 MiB. An extent of 2 MiB or more is left alone. Smaller ones are merged with
//     others of similar size, as in size-tiered compaction, so that a byte is rewritten only a few times.
//   - Each shard is served by one repacker, and two more help while it is behind. The rounds of one claim run together,
//     and a busy file's further windows are read while the first are under way (due.go). The further away the other
//     nodes are, the more rounds and writes may be under way at once (turns.go).
//   - While users are writing, a repacker reads and writes little faster than they do, unless it is falling behind.
//     It measures its link, and hedges only a call that takes three times as long as the link explains.
//
// # Slabs that are partly dead
//
// One live chunk keeps a whole slab. So when more than half of a slab is dead, the shard queues the remaining files
// for a repack, which empties the slab by ordinary swaps. Files that were written together tend to be deleted
// together, so the shard first waits for 30 s, and for up to 4½ minutes while the slab keeps shrinking, or to its end
// if that is near. A repack must write before it can free anything, so each store keeps some emergency space for the
// repacks of a full cluster.
//
// That space holds little more than one slab. So in a full cluster the queues move only staged bytes, for which room
// is reserved, and one repacker empties the slabs that are an eighth dead, one at a time. It finds their files by the
// back-references, and begins with the slab in which least lives, so that it can finish what an earlier repacker
// began. The repackers take turns of two minutes at this, so one that cannot reach a store or a shard holds it up
// only for its turn. Slabs that a reader pins are passed over, also by merges and the budget below.
//
// A shard's repacker also cleans (repack/clean.go). Each hold records when it first lost a byte, and its slab is
// emptied 60 days later, or when the operator asks. On hard disks, once 13 % of a shard's slabs is dead, it empties
// those that free most for longest until 12 % is left.
//
// A store reserves room for each staged byte until its slab is deleted. If it is short of room, it asks the shards
// how much of its staging slabs still lives, and reserves only that.
//
// Freeing space must not slow users down. Shards remove expired files and long layouts in short commits with pauses
// between them, and stores free a deleted copy in steps. Both speed up when they fall behind.
//
// # A full cluster
//
//   - A full cluster repacks only to make room, never just to compress or erasure-code a file. It empties every slab
//     that is at least an eighth dead, one at a time. For that, the live part of one slab must fit into the emergency
//     space that a full store keeps. So on disks under 2 GiB a slab takes at most a sixteenth of the disk. Chunks are
//     cut to that too, unless three stores allow longer ones.
//   - While too few stores are up for any stripes, a striped slab is emptied only if it is more than half dead. Its
//     copies would take more room otherwise.
//   - Repair does not use the emergency space.
//   - If another program has used up a store's emergency space, the cluster empties that store's striped slabs into
//     copies on the other stores, until it has room again.
//
// # Small slabs
//
// A writer leaves its slab after 30 s however little is in it, so a trickle of small files would make a slab for
// each. A shard's repacker therefore merges its slabs of under 1 MiB: it moves their extents into one new slab by
// ordinary swaps, and the old ones are deleted like any other. It merges once twelve of a kind have gathered, or no
// new one has come for 45 s, and only if the heaviest grows by half, so a byte is moved a few times. On hard disks it
// also makes long slabs, if possible in one step, and otherwise once the longest grows eightfold
// (repack/mergeplan.go).
//
//   - Each hold records when its last file is to expire or go cold. Slabs of one code are merged if those times
//     differ by at most an eighth of what is left. That guess deletes nothing.
//   - A chunk that lives whole is copied as it is stored, with its indexes, after a check of its MACs.
//   - Long slabs are neither made nor cleaned while a zone is away, the cluster is full, repacks are over 15 s late,
//     or stores that are down would make stripes narrower. A stripe that is wider than the hard disks allow, or than
//     those with room, is rewritten only for its deleted bytes. It then gets their code, or rather than become copies,
//     the full disks' emergency space.
package repack
