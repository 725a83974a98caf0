# A long upload got 200 although its early chunks had lost their copies

**Found by** the review of 0742b95.

**How it showed.** While one body arrived, three stores got new disks, one at a time. The PUT got 200, and the file could
never be read. Any one lost disk gave a 200 with only two copies.

**Cause.** A body's slabs stay open until its one commit, an open slab is not repaired, and nothing looked at the copies again.

**Fix.** When the body has ended, the gateway asks the stores how long the copies of its slabs are (`Client.Lacking`). It
reads each chunk that lacks a copy from those that are left, writes it to a new slab, and checks again
(`restoreCopies`). A store that does not answer in three seconds, or whose disk does not work, counts as lacking. If no copy
is left, or three stores cannot be had, the answer is 503 and nothing is committed. A slab that was written to in the last
tenth of a second is not checked. Refusing at once was the simpler fix, but one dead store would then fail every long upload.

**Tests.** `TestALongUploadOutlivesTheReplacementOfDisks` and `TestALongUploadIsAcknowledgedWithAllItsCopies` in
`maintenance/repair`.

**Cost.** One round of calls to the stores at the end of a body that took over a tenth of a second. After a fault the
answer waits for the rewriting. With only three stores, one that is down at the body's end fails it, as it does any write.

**What remains.** Nothing is rewritten before the body's end, so an upload that outlasts all three disks of a chunk is refused.

**Review.** An independent review paused one store and all stores at the body's end, and made the rewriting of a body with a key last nearly three minutes. All got 200.
But a sound store whose answers took four seconds had the body rewritten three times, and then refused. The time that a serving store gets now doubles with each
check, up to 24 s. `TestALongUploadsEndOutlastsSlowStores` shows it.
