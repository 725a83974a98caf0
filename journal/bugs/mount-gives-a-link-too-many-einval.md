# A file's 257th name got `EINVAL`

**Found by** a search of other systems' public reports.

**How it showed.** `link` failed with `EINVAL`. Programs that fall back to a copy expect `EMLINK`.

**Cause.** The cluster's refusal has the general code `bad_request`.

**Fix.** After that refusal the mount counts the file's names.

**Tests.** `TestALinkTooManyHasItsErrno`.
