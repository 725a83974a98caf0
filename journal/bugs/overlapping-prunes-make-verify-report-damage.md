# Two prunes at once made a sound encrypted base look damaged

**Found by** an outside test of backups, on real processes.

**How it showed.** `verify` could not decrypt a base of over 8 MiB, and a second run found nothing.

**Cause.** Each prune seals the base with a key of its own, under one name. A reader took ranges of both.

**Fix.** A download of several ranges reads the first again at its end, and begins anew if that has changed. Three relatives went too: the indexes are now listed between two looks at the mark, `verify` looks twice at what a running prune may be deleting, and a restore says so if its point is pruned under it.

**Tests.** `TestABaseThatAnotherPruneReplacesAtAnyMomentIsSound`, `TestAPruneAtAnyMomentOfAListingLeavesAPoint`, `TestARestoreOfAPointThatIsPrunedMeanwhileReportsNoDamage`.

**Cost.** 8 MiB more for each longer index, and one more listing of the marks for each of the indexes.
