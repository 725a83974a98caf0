# The sweep deleted a replaced copy on the strength of an old check

**Found by** a review of the fix of [sweep-deletes-last-copy](sweep-deletes-last-copy.md).

**How it showed.** An independent review of [the sweep's checks](sweep-deletes-last-copy.md) had a store return with replaced copies of two slabs. One slab proved sound at once.
While the check of the other was still running, the three listed stores lost their disks. The sweep then deleted the first slab's last copy.

**Cause.** Up to 64 slabs are checked together, each listed copy for up to five minutes, and all deletions followed the last check.

**Fix.** After the checks, the sweep asks for the listed copies again, and keeps a replaced one unless all are still there.

**Tests.** `TestAReplacedCopyOutlivesListedOnesThatAreLostAfterTheirCheck` in `maintenance/reclaim` fails without the fix.

**Cost.** One more call to each listed store for every 64 replaced copies.
