# A `+` in `?rename` meant a space, so the rename replaced another file

**Found by** the review of 0742b95.

**How it showed.** `?rename=default/a+b` got 200 and replaced the file `a b`. `?link`, and `prefix` and `after` in a listing, went the same way.

**Cause.** The query was decoded as a form, where `+` is a space. In a path it is a plus, and many people build both alike.

**Fix.** A bare `+` in a query gets 400, with a message that says what to write. Taking it for a plus would only move the loss to the libraries that mean a space.
The Go client, the console and `quarry bench` send `%20`. S3's `x-amz-copy-source` and `x-amz-rename-source` had the same two meanings, and refuse it too.
In an S3 path or query the signature already fails if the two sides disagree.
A write's query had one more silent guess: the value in `?accept-loss=false` or `?append=5` was ignored. That gets 400 too.

**Tests.** `TestABarePlusInAQueryIsRefused` and `TestAValueThatWouldBeIgnoredIsRefused` in test/api, `TestABarePlusInASourceIsRefused` in test/s3, and `TestNamesInAQueryMayHaveSpacesAndPluses` in client.

**Cost.** A program that sends `+` for a space must send `%20`. That includes the Go client of earlier releases, for names with spaces.

**Review.** awscli, rclone and s3cmd copy, move and change a key with a plus and a space. Go's `url.Values` and Python's `urlencode` do get 400 for a space, also in a listing's `prefix` and `after`.
No narrower rule is safe. Scripts delete what they list, and an escaped slash does not tell the two kinds of client apart, since Go's `url.PathEscape` escapes the slash and leaves the plus.
