# Duplicates of some fragments kept a stripe from being repaired

**Found by** a tester of [the fix for rolling restarts](rolling-restart-on-empty-folders-loses-old-files.md), on real processes.

**How it showed.** Twenty stores restarted in turn on empty folders, and then got their disks back. All ten cold files stayed unreadable, though all their fragments were there.

**Cause.** Repair [moves a fragment on](repair-leaves-old-files-to-wrong-folders.md) from an emptied store, so several real disks had the same one. A fetch takes 16 sources: it got the nine listed ones, which were missing, and the first seven that were found.

**Fix.** It gets one copy of each fragment before any second, and missing ones last.

**Tests.** `TestDuplicatesCrowdNoFragmentOutOfARepair`. The tester's case passed twice. In one run before those, the cluster was not healthy within 40 s of one store's restart, for a reason that was not recorded.

**Cost.** None.
