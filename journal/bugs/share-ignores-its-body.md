# Share ignores its body

**Found by** an outside test of the APIs.

**How it showed.** `POST /v1/shares` with `{"seconds": 5}` gave a URL for an hour. A truncation ignored a wrong digest.

**Cause.** Neither route read its body.

**Fix.** A share refuses any body but `{}`, and a truncation any digest but that of no bytes. Refusing a truncation's body was tried too: it broke callers that send one with every write, and whose results were right.

**Test.** `TestATruncationIgnoresNoDigestAndAShareNoBody`.
