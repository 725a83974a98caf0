# Store overlooks its users disk quota

**Found by** reading, in an outside test of the stores.

**How it showed.** It was not run, as the kernel at hand has no format for quotas. A store under a user's or group's quota would fill it to the last byte. The cluster would then have no room to repack, and so stay full after deletions.

**Cause.** A store took its room from `statfs`, which shows only a project's quota.

**Fix.** The size and the free room of a disk are cut down to the quotas of the process's user and group (`withinQuotas`). That needs Linux 5.14, and adds four system calls to each look at the room.

**Test.** `TestAQuotaCountsAsTheDisksSize` covers the arithmetic. The calls were checked with strace, which decoded them as meant and injected a quota: 8 MiB with 4 used gave just that. No real quota was tried.
