# `sync` fails on overlayfs

**Found by** an outside test of the copying commands.

**How it showed.** A container's image had a copy of a log that had grown since. `sync` said that the file was written during the run, left it, and exited with 9.

**Cause.** Opening the file to append copies it to the upper layer, which changes its stamp. The run took that for another program's write.

**Fix.** If only the inode or the time of change differ after that open, the file is read again. With the bytes that were judged, the step goes on under the new stamp.

**Cost.** One more local read of such a file.

**Test.** `TestAFileInALowerLayerGetsItsTail`, which needs the right to mount.
