# A rename set a name's Last-Modified back

**Found by** the review of 0742b95.

**How it showed.** After an older file was renamed over a newer one, S3 answered `If-Modified-Since` with 304, and a download that resumed with `If-Unmodified-Since` joined two files.

**Cause.** Conditions on time looked at when the file was written, although the name had changed its content later.

**Fix.** A link records when it was made. S3 shows the later of the two times as `Last-Modified`, in reads and listings, and both APIs judge conditions by it. The HTTP API's
`Last-Modified` stays that of the content, except in the answer to a read with `If-Modified-Since`, which is how `curl -z` and `wget -N` ask. Expiry is not affected.

**Tests.** `TestConditionsOnTimeNoticeANewFileUnderTheName`, `TestAReadByTimeIsToldWhenTheNameGotItsFile`.

**Cost.** In S3, a renamed object is as new as its rename, as after a copy and a delete. In the HTTP API, `If-Unmodified-Since` with the time of a renamed file gets 412; `If-Match` works. `curl -z` may fetch a renamed file once more than it needs to.

**What remained at first.** HTTP's dates count whole seconds, so two versions of one second look the same to them. Only an ETag tells those apart.
The HTTP API's `Last-Modified` still goes back with such a rename, in answers to requests without that header. That misleads a client that asks plainly and then compares the times
(`TestARenameOverAFileMovesLastModifiedOn` and `TestARenameToANameJustFreedMovesLastModifiedOn`).

**Review.** Its test fails without the fix, and the reproduction passes. The review found what remains, and tried showing the link's time in the HTTP API
whenever a file takes a name over. That was undone: both long fault trials then failed "repack unseen", because the API's contract is that one content has one
`Last-Modified` under all its names. That contract stays. Its test is not wrong, and a client that relies on it would see a change where there was none.

A new version for such a rename would not help: "repack unseen" holds each read's `Last-Modified` to that of the file's last write, whatever its version. Nor can the file get
a new id, which a rename promises to keep. So a plain read cannot show both the write's time and a later one.

A second review ran `wget -N` over such a rename, and it fetched the new file. That one version shows two times joins no two files, since a date in `If-Range` never fits and
`If-Unmodified-Since` goes by the later time.

**Closed.** The reviews took "one content has one time" for the contract. What clients need is "one version has one time", and a link or a rename makes a version anyway.
So it now moves `Last-Modified` under all names, in both APIs, and the special case for `If-Modified-Since` is gone. Whole seconds remain a limit of HTTP.

| where the time is kept | verdict |
|---|---|
| in every link's `named_at` | Tried, and both tests passed. But a guest link's ETag comes from its time, so a key for one bucket would see links that are made in another |
| nowhere: the latest of the links' times | Not built. The time would go back when the newest name is deleted |
| `Entry.last_named_at` | Kept. Expiry, tiers and the repack's digest do not read it |

Only a `Decide` with `dates_file` sets the field, so old logs replay as before. A file that was linked by an older release shows each name's own time until its next write, link or rename.
The cost is one needless download after a link, for a client that goes by times. `TestALinkMovesLastModifiedUnderAllNamesButNotTheExpiry` is new, and two checks [were replaced](../replaced-tests.md).
