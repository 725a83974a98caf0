# `df` of a file on a mount showed no room

**Found by** an outside test of the mount.

**How it showed.** `fstatvfs` gave 0 blocks of 0 bytes.

**Cause.** Only folders answered, and the library's default is zeros.

**Fix.** Files give the same answer.

**Tests.** `TestRandomCallsDoWhatTheyDoInALocalFolder`.

**Cost.** None.
