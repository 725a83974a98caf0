# A meta node did not notice an unmount, or an empty disk over its directory

**Found by** a tester of [the watch on those folders](disk-mounted-over-running-meta-nodes.md), on real processes.

**How it showed.** The nodes ran on, and at their next flush two of three panicked within two seconds, with no advice to keep the folder. Nothing was lost.

**Cause.** `log` and `state` no longer existed, and the check passed a path that leads nowhere.

**Fix.** `watchFolders` also ends the node if a folder is gone (`CheckPresent`), with the same advice as for one that was exchanged.

**Tests.** `TestAMetaNodeEndsWhenItsFolderIsGone`.

**Cost.** A meta node whose folder is moved away for a moment may end, where it used to get by unless it made a file meanwhile.
