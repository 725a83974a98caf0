# `tail -F` waited for a log's first bytes

**Found by** an outside test of the fixes.

**How it showed.** With the three stores of a log's first slab frozen, `tail -F -n 0` printed a new line only after 28 s.

**Cause.** Before it followed a file from further on, it read the first two bytes, to leave out UTF-16. It did so again after each failure.

**Fix.** It reads them only once the followed bytes have a zero, as each newline in UTF-16 does, and once for each version.

**Rejected.** A short timeout for that read, which would print UTF-16 whenever the cluster is slow.

**Cost.** A log that has zeros still waits once. An idle file in big-endian UTF-16 gets its warning only with its next line.

**Tests.** `TestAPlainLogIsFollowedWithoutItsFirstBytes`.
