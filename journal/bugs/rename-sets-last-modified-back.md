# A rename set a name's Last-Modified back

**How it showed.** After an older file was renamed over a newer one, S3 answered `If-Modified-Since` with 304, and a download that resumed with `If-Unmodified-Since` joined two files.

**Cause.** Conditions on time looked at when the file was written, although the name had changed its content later.

**Fix.** A link records when it was made. S3 shows the later of the two times as `Last-Modified`, in reads and listings, and both APIs judge conditions by it. The HTTP API's
`Last-Modified` is the later one only if the file took the name from another, and expiry is not affected.

**Tests.** `TestConditionsOnTimeNoticeANewFileUnderTheName`.

**Cost.** In S3, a renamed object is as new as its rename, as after a copy and a delete. In the HTTP API, `If-Unmodified-Since` with the time of a file that was renamed to a free name gets 412; `If-Match` works.

**What remains.** HTTP's dates count whole seconds, so two versions of one second look the same to them. Only an ETag tells those apart.
In the HTTP API a file keeps its `Last-Modified` under a name that was free, also if a newer file of that name was deleted before. The gateway's own conditions notice that; a client that compares the times itself does not
(`TestARenameToANameJustFreedMovesLastModifiedOn`, expected to fail). Showing `ChangedAt` always would mend it, but test/api requires that a plain rename or link keeps the time, and a free name has no record of its past.

**Review.** Its test fails without the fix, and the reproduction passes. In the HTTP API a rename over a newer file still set `Last-Modified` back, and `curl -z` and `wget -N`
compare that themselves. A link now records that it took a name over, and its time is then shown there too (`TestARenameOverAFileMovesLastModifiedOn`).
