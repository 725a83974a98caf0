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

## A version told another story than the names

The check from outside found one history in about 3,000 that was not linearizable, on 14 machines, with no fault
active. Names `a` and `c` were file X. `rename b -> c` committed, which freed `b`; `link a -> b` then made X's version 9;
and only after that did the rename's tidying take `c` from X, as version 10. By the names the rename came first, by the
versions last. No byte was wrong. A rename froze only the link that it replaced, so X could still be seen and changed
through its other names between the decision and the thaw. A frozen link now holds the whole file still.
`TestAFileIsStillUnderAllItsNamesWhileOneIsReplaced` fails without the fix. The simulation had not found it.

## Unhealthy for the sake of garbage

After a store was emptied, `healthy` stayed false for up to a minute after `fsck` had found nothing lacking. One cause
is that the survey counted open slabs whose bytes had all been repacked away; it no longer does.
