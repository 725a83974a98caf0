# A given-up overwrite erased a later time of modification

**Found by** an outside test that holds a record of requests against the promises.

**How it showed.** A `PATCH` or a truncation lay in a paused gateway, and its client left. An `?mtime` got 200 through another gateway. The old request then landed, and the time was gone.

**Cause.** These requests pass a later change of metadata, as they were thought to leave it alone. But new content erases the checksums and times that describe the old.

**Fix.** From protocol 10 on, they are overtaken by a later change of metadata if the file has such a checksum or time. A late append still erases them: it is never refused for a later write, because its bytes count for more.

**Cost.** A file does not remember which change set them. So a later change of tags can also get a given-up overwrite refused.

**Tests.** `TestAnAbandonedEditErasesNoLaterTimeOfModification`.
