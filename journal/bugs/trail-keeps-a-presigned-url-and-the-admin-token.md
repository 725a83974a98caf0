# A mangled URL put a working secret into the trail

**Found by** an outside test of keys and the audit trail.

**How it showed.** A presigned URL that was escaped once too often became a line's name, signature and all. So did the admin token in `FILE&token=…`.

**Cause.** Only tokens that begin with a key's id were cut out, and only from the names of refusals.

**Fix.** Each text of each line is cleaned when it is encoded: of both kinds of S3 signature, and, by their values, of the founding tokens, the authority's and all secret keys.

**Tests.** `TestTheTrailTellsWhatHappened`.

**Cost.** Four scans of a line's texts. Only a word that looks like a secret is hashed.
