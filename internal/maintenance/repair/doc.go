// Package repair keeps every slab at three good copies. The leader of a slab's
// home shard scans the stores whenever one has come or gone, scrubs in the
// background, and replaces copies that are lost or rotten. No entry is touched:
// a slab's location stands in its record alone. A scan compares inventory digests, and
// reads only the records of the slabs that they cast doubt on.
//
// # Repair and anti-entropy
//
// The leader of a slab's home shard repairs it. It reserves an id for a new copy, has a store fetch and verify the
// bytes from the other copies, and replaces the bad copy in the record by compare-and-swap. Only then is the old copy
// deleted. Draining a store and rebalancing move copies by the same steps. A store cannot check MACs, so it compares
// its sources instead. If they differ, it makes no copy, and the repacker moves the slab's files.
//
// A store can have a million copies, which are too many to compare one by one. So each shard and each store keep an
// inventory digest of the copies that they share: the slabs are divided into 128 bins, and the digest has a sum of
// hashes for each bin. Both sides look only at the bins whose sums differ.
//
//   - A shard's leader scans whenever a store comes or goes. It examines the slabs in the bins that differ (for a
//     store that is down, in all bins), and repairs those with the fewest good copies first.
//   - A store regularly asks the home shards about its copies in the bins that differ, and deletes those that a shard
//     declares obsolete. It keeps a replaced copy of a live slab until it has seen all the listed ones, as it may be
//     the last. It also has those read, beside its rounds, and keeps its copy until enough of them for a read have
//     proved sound, and all are still there.
//
// An old copy is deleted only after its replacement has been verified against a second source, because a copy that
// was made from a single source may repeat a forgery. Until then the slab's record keeps the old copy, and a drain
// counts it.
//
//   - Once its store is back, that store compares it with the listed copies. If they agree, it is released. If not,
//     it is listed again in the place of a newer one, and the slab's files are repacked.
//   - If the store is down, or has not compared them in ten minutes, a drain has a gateway check the listed copies
//     against the chunks' MACs. If all that are up agree, and are more than a read takes, the kept copy is waived. If
//     not, the gateway rescues the slab's files.
//   - A listed copy that was out of reach during either check may still be forged. So each copy that is listed at
//     that time is kept in turn when it is replaced.
//
// When the listed copies do not suffice, the leader asks every store for any copy of the slab, and repairs from what
// turns up: a replaced copy, or one on a store that was given up. It waits for a store's work for as long as that
// makes progress. A store that sends heartbeats but takes no calls counts as down while other stores confirm that
// they cannot reach it either.
//
// The slabs of a long body stay open until its commit, so repair cannot help them. Just before the commit, the
// gateway therefore asks the stores for all their copies, and writes the chunks again that have lost one. If it
// cannot, it answers 503.
//
// Any writer may pause between the stores' answers and its commit, and only it knows how much they have acknowledged.
// So a scan doubts each open slab of which a copy has vanished, or lies on a store that has restarted or is lost,
// whether or not a file needs the slab yet. It forces the fences of a staging or pack slab, and the append or repack
// starts over. For an upload slab it has the shards refuse the commit until the gateway has looked at the copies
// again. The status calls the slabs whole only once all shards have agreed (repair/open.go).
//
// Digests cannot see bit rot. For that, each store scrubs: it verifies every frame of its copies, at 4 MiB/s or as
// much faster as a pass of 25 days takes, and goes on where it was after a restart. It names the damaged copies
// beside its digests, and the shard's leader has all copies of those slabs verified and repaired
// (repair/selfscrub.go). Until an upgrade to version 11 is finished, the leaders drive the scrub. If a frame is lost
// in all copies, the repacker moves everything else out of the slab, also the rest of that frame's extent.
//
// # While a shard is down
//
// Only its home shard may refer to a pack slab. Any shard may refer to a staging or upload slab, so one stopped shard
// could keep all of those open, and an open slab cannot be repaired. Two rules prevent that:
//
//   - A new slab's record excludes the shards that are down. They will refuse its chunks as if they had fenced it, so
//     nobody waits for them.
//   - If a shard stops while a slab is open, the slab is closed at the full length that its writer reported, which
//     covers anything that this shard may have committed. The slab can then be sealed and repaired. Only its deletion
//     waits for the missing fence. If the writer has died, the reclaimer ends the appends of the copies and takes the
//     length from them.
//
// If an open slab has lost a copy, repair forces its fences, and does not wait for the leases of a writer that may be
// dead.
//
// That leaves the slabs whose home shard is down, and those whose copies show no length. Nobody may copy or cut
// these, so a repacker rescues the running shards' files from them. While it finds a shard down, it goes through the
// other shards' holds every ten seconds, and asks the stores for the copies of such slabs. If one has lacked a copy
// for 45 s, or an hourly reading of its copies shows one to be false, it finds the files by a scan of the shard, and
// moves their extents by ordinary swaps. Those touch neither the slab nor its record, and a pause of repacking does
// not stop them (repack/rescue.go). While no repacker is up, the gateways do this.
//
// A reader does not need a slab's home shard either. If that is silent, it asks the stores which copies they have.
// Each frame's checksum covers its slab and offset, and its MAC shows a forgery, so any copy will do.
package repair
