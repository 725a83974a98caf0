# On a read-only mount, a folder went stale when its files turned over

**Found by** an outside test of the mount.

**How it showed.** A shell in it got `ESTALE` once today's log had come and yesterday's had gone.

**Cause.** Such a mount cannot store a marker, and took a folder without any known file for a successor.

**Fix.** It takes an unmarked folder for the same, unless the one above is stale, or a known file lies beside it under a renamed marker.

**Tests.** `TestAReadOnlyMountTellsATurnoverOfFilesFromARename`.

**Cost.** A listing of up to 10,000 keys at each such turnover. A program on a read-only mount can now read the successor of an unmarked folder that was deleted or moved far away. A writable mount still needs a `chdir` or a change to mark a folder, so one that is only held open can go stale.
