# Share ignores its body

**Found by** an outside test of the APIs.

**How it showed.** `POST /v1/shares` with `{"seconds": 5}` gave a URL for an hour. A truncation ignored a body, and a wrong digest.

**Cause.** Neither route read its body.

**Fix.** Both refuse any body but `{}`, and check a digest.

**Test.** `TestATruncationOrAShareIgnoresNoBodyAndNoDigest`.
