# A folder that was emptied and refilled made the mount panic

**Found by** an outside test of the mount.

**How it showed.** Every path through it then gave `EIO`.

**Cause.** A lookup found the marker's name taken, asked again, and remembered the empty state of a folder that had just gone.

**Fix.** That lookup gives `ENOENT`.

**Tests.** `TestAFolderThatGoesAsItIsMarkedComesBack`. Every test of the mount now fails on a panic that the library has recovered from.

**Cost.** None.
