# A request that was given up undid a later change of expiry, or a copy onto itself

**Found by** a tester of the clients, on real processes.

**How it showed.** curl gave up a `DELETE` or a `PUT` at a paused gateway. A second later the file was made permanent through another, or copied onto itself in S3, with 200.
When the first gateway went on, the file was gone, or had the old body and an expiry.

**Cause.** A change of the expiry, the tier or the attributes counted only against others of its kind. That was [on purpose](short-pause-undoes-rclones-writes.md): a put whose sender
does not wait was not to be lost for a mere change of tier. But a put can reset all three, and a deletion ends them. So an acknowledged change gave way to a request that nobody was told had succeeded.

**Fix.** Such a change now supersedes a put, a deletion, a completion and both names of a rename, and a tombstone remembers it. An overwrite, a truncation and a link to the file undo none of it,
and are carried out as before. What a bucket's rules or a repack do to a file is no request, and still drops nothing.
A put has since been [made to yield](whole-put-is-dropped-for-a-later-tier.md) to a later expiry or tier, in place of being dropped.

**Tests.** `TestAnAbandonedRequestUndoesNoLaterAdjustment`, `TestAnAbandonedPutBringsBackNoFileThatWasLaterMadeToExpire`.

**Cost.** A put that such a change overtakes needs a second commit. Shards decide these commands differently, and `Freeze` has one field less, under protocol 6.
