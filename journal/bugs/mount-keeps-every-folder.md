# A mount kept every folder that it had seen

**Found by** reading the mount's code. Its growth was not measured.

**Cause.** The mount's tree dropped a folder only when that was removed or replaced, and not when the kernel forgot it.

**Fix.** It drops a forgotten folder, unless a lookup has returned it in the last ten seconds.

**Tests.** `TestAFolderThatTheKernelHasForgottenIsDroppedUnlessItWasJustLookedUp`, which stands in for the kernel.

**Cost.** None.
