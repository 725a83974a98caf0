# A batch and a read ignored `If-Unmodified-Since`

**Found by** the review of 0742b95.

**How it showed.** A batch with the header was carried out, and a ranged read got bytes of a newer version.

**Cause.** Only single writes looked for the header.

**Fix.** Every request that is no read gets 501, in one place before its handler. A read gets 412 if its name has changed since, unless `If-Match` overrules that as in HTTP.

**Tests.** `TestIfUnmodifiedSinceIsNeverIgnored`.

**Cost.** None.

**Review.** Its test fails without the fix, and the reproduction passes. `HEAD`, `?layout` and `?follow` were tried too, and get 412.
