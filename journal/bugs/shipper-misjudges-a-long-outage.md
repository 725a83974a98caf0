# A Shipper misjudged a long outage, and did not say so

**Found by** the review of 0742b95.

**How it showed.** After an outage of over eight minutes, a line was dropped because it was found inside another writer's, or stored twice without `Repeated` because the file
that it had made was rotated.

**Cause.** A match at any offset counted as proof that the attempt had landed, and a file that was missing or no longer than before as proof that it had not.

**Fix.** [A match proves nothing any more](shipper-takes-others-bytes-for-its-own.md). Absence is proof only if the same file existed before the attempt and has only been
appended to since, which the new header `Quarry-Rewrite-Version` shows. So a truncation, as by logrotate's `copytruncate`, is noticed too.

**Tests.** `TestAShipperSaysSoWhenItCannotTell`, `TestAShipperSaysSoIfItsDataMayHaveLeftWithATruncation`.

**Cost.** The first append to a new file is named as perhaps stored twice after such an outage, even if it had not landed. The API gains a header.

**Review.** Its tests fail without the fix, and the reproduction passes. Two relatives still stored data twice without `Repeated`, and are fixed:

- A look at the file cleared the doubt, although the last attempt before it could still land. If only refusals followed, the data was later sent under a forgotten
  key, or named as plainly not stored. The doubt now stays, and dates from the look (`TestAShipperRemembersAnAttemptThatMayLandAfterItsLook`).
- With `WithContentEncoding`, the Shipper looked for the encoded bytes, which the file never has. Now any growth counts (`TestAShipperDoesNotLookForEncodedBytes`).
