# `cp` of a sparse file left a stump on a retained mount

**Found by** an outside test of retention.

**How it showed.** `cp` got `EPERM` at the first hole, and nobody could finish or remove what it had written.

**Cause.** A retained file takes writes only at its end, and `cp` seeks over a hole.

**Fix.** After that refusal the mount appends the hole's zeros, and writes again. It does the same for a truncation that lengthens the file.

**Tests.** `TestARetainedFileOnlyGrowsThroughAMount`.

**Cost.** Such a hole is stored, and counts against the quota.
