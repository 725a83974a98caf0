# A follower missed the last appends before a deletion, and was not told

**Found by** the review of 0742b95.

**How it showed.** A file was appended to and deleted while its follower was still taking earlier bytes. The follow ended with the ordinary `deleted`. If the expiry had changed
meanwhile, the reason was wrong too.

**Cause.** The follower asked for the next version when the entry was gone, and guessed the reason from the last version that it had seen.

**Fix.** A shard records how each link ended (the size, the last rewrite, and whether the file had expired), and keeps that as long as receipts. The follow ends with
the true reason if it has sent every byte. If it has not, or the record is gone, it breaks the connection. The Go client, which then resumes and finds no file,
ends with `io.ErrUnexpectedEOF` and not with `ErrNotFound`.

**Tests.** `TestAFollowerThatIsBehindGetsEachAppendOrNoOrdinaryEnd`, `TestAFollowerThatIsBehindGetsTheTrueReason`, `TestAFollowerThatResumesTooLateDoesNotEndAsAWholeOne`.

**Cost.** One small record for each deletion, expiry or rename, for a quarter of an hour. It is a new kind of record, so the protocol and the format change.

**Review.** Its tests fail without the fix, and the reproduction passes. The records that renames leave under an origin that lives on were checked by reading: a later ending always takes precedence.
