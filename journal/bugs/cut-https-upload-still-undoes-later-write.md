# Over HTTPS, a cut upload still undid a later write

**Found by** a tester of [the fix for cut uploads](cut-upload-undoes-later-write.md), on real processes.

**How it showed.** curl gave up a put of 12 KB in a cut. A later put got 200, and seconds later the file had the old content.

**Cause.** A head was dated by the end of its TLS record.

**Fix.** It is dated by the beginning, if the gateway had to wait for the end.

**Tests.** `TestAHeadIsDatedByTheBeginningOfItsTLSRecord`.

**Cost.** None.
