# A new store that was still marked trusted its next empty folder

**Found by** a tester of [the fix for new stores](new-store-without-its-disk-anchors-old-files.md), on real processes. That fix had caused it.

**How it showed.** A store had joined three emptied ones, and still had its mark. All four restarted without their disks. It was trusted at once, repacks anchored old files on it, and those were lost.

**Cause.** A store noted that it had run only once its folder was trusted. So this one counted as new again.

**Fix.** A new store that marks its folder notes that with its identity (`joined`). On any other folder it is then a store that has run before.

**Tests.** `TestANewStoreThatIsStillMarkedDistrustsItsNextEmptyFolder`. The tester's script passes.

**Cost.** One more small file with such a store's identity.
