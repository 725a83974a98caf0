# A waiting client loses its copy to a later write

**Found by** an outside test of S3. It came with [the fix for given-up copies](given-up-copy-undoes-a-put-behind-haproxy.md), which had narrowed the guarantee. That stands again.

**How it shows.** Six of six copies of 200 MB got 503, onto a name that another client put five times a second. There was no fault and no proxy.

**Cause.** All the time in which a request reads stored bytes counts as a stall.

**Open.** A client that waits for its copy sends nothing, and neither does a TCP proxy whose client has given up. The gateway gets the same bytes at the same times, so it must carry out both copies or neither.
2bcc5d75 carried out both, and lost an acknowledged put. A setting that says whether there is a proxy would mend this, but could not be the default.

**Test.** `TestAWaitingClientsCopyOutlastsALaterWrite`, which is expected to fail.
