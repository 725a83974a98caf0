# A hidden write with `RWF_NOAPPEND` is appended (open)

**Found by** a review of the mount.

**How it showed.** With the mount in another PID namespace, a write at offset 0 of a descriptor with `O_APPEND` landed at the end.

**Cause.** The kernel's `fuse_write_flags` passes on the descriptor's flags, and of the call's only those for durability. The mount reads the others in `/proc`.

**Fix, in part.** The kernel puts an append at the size that it has, and has that only from the mount's answers and its own writes. The mount keeps the least size that this can be. A piece before that is no append, and is written in its place.

**Still open.** A piece at the kernel's size is the same request with the flag as without, so no fix is possible there, and refusing it would refuse every append. Behind that least size the mount cannot tell either, as it does not learn which of its answers the kernel has discarded.

**Rejected.** Going by the last size that was told: a wrong guess would overwrite another host's lines.

**Tests.** `TestAHiddenWriteCanAskNotToAppend`. `TestAHiddenAppendAfterAnotherHostsTruncationOverwritesNothing` guards the other direction. `TestAHiddenWriteAtTheKernelsEndCanAskNotToAppend` is expected to fail.
