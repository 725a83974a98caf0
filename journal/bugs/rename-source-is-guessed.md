# An S3 rename that was run twice moved an unrelated object over the first

**Found by** the review of 0742b95, which reproduced it. It was known before: [the journal](../requests-with-two-meanings.md) had it as a limit. Who saw it first is not recorded.

**How it showed.** The bucket `logs` had the keys `logs/a` and `a`. A rename with the source `logs/a` moved the first. Run again, it moved `a` over it, and answered 200.

**Cause.** If no object had the source as its key, the gateway took it for `bucket/key`. So the request's meaning depended on what existed.

**Fix.** A source without a first slash is always a key of the request's bucket. That was already its first meaning, so no request moves another object than before:
those that relied on the guess now get `NoSuchKey`, with a message that says what to write.

**Tests.** `TestRenameSourceWithoutASlashIsAlwaysAKey` in test/s3. It [replaces](../replaced-tests.md) a test that expected the guess.

**Cost.** A client that wrote `bucket/key` must write `/bucket/key` or `key`.

**Review.** The meaning of a source now depends on its spelling alone. Two relatives still replaced an object and dropped a piece of the request: a rename with a body, which now gets 400,
and a copy or a rename with the value of a checksum, which gets 501 (`TestNothingOfACopyOrARenameIsDropped`).
