# Bugs found on real clusters

## fsck lost sight of dead bytes in shared slabs

`TestChangedInputRefusesTheSwap` waits until the stores take no more than the live bytes plus fsck's `dead_bytes`, and
that never came: the disks held 302 MB, against 250 MB live and 26 MB dead. The other 25 MB were three copies of one
deleted 8 MiB file in a staging slab. fsck added up written minus live bytes over the slab's holds, but a shard whose last
byte in a slab dies releases its hold, and its share of the dead bytes went with it. Writes that were refused never had a
hold at all. For a staging slab, fsck now takes the copy's size less what is live. Nothing had leaked; only the report was
wrong. `TestFsckCountsAllDeadBytesOfASharedSlab` fails without the fix.

## A handler's panic would have gone unseen

A paused gateway's connection ended without an answer, and its log said nothing. `net/http` recovers a handler's panic and
reports it to its error log, which stood at the debug level; it is now a warning, and the cluster tests fail on it. The
guess of a panic was wrong, though: 57 more such pauses showed none. The tests had been left running by a shell that
then exited, and a stopped process did not survive that; a stopped `sleep` went the same way.
