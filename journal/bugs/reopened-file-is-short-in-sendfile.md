# `sendfile` ended early on a file that was opened through `/dev/fd`

**Found by** an outside test of the mount's fixes.

**How it showed.** It left out what another host had appended before that opening, and reported success.

**Cause.** Such an open makes no lookup. Only the check of `default_permissions` had made the kernel ask for the size, and [that option went](folder-time-misses-other-clients.md).

**Fix.** An open that finds more bytes than the kernel was told of stores the last one in the kernel's cache, which raises the size.

**Rejected.** The option would cost a listing at each step of a path. Marking the attributes as stale does nothing, as `sendfile` never asks for them.

**Cost.** One more read for such an open.

**Tests.** `TestSendfileReachesTheEndOfAFileThatIsReopenedByItsDescriptor`.
