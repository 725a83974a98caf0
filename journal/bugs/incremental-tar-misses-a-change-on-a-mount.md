# `tar -g` and `find -newer` missed a change on a mount

**Found by** an outside test of the mount.

**How it showed.** A file that was written in the same second as the last run counted as older.

**Cause.** A `HEAD` had only `Last-Modified`, so the mount cut times to seconds.

**Fix.** Reads send `Quarry-Changed-At`, which is the ctime. Reads and listings also send the time of the last write if a link or a rename has come since, so those no longer move the mtime. `touch` still moves no ctime, as the cluster keeps no time for it.

**Tests.** `TestAFilesTimesMoveAsTheyDoOnADisk`.

**Cost.** 51 bytes in the head of each native read. Writes send nothing more.
