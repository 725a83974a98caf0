# A seek did not free `sendfile` and `mmap` of a lost version

**Found by** an outside test of the mount. An earlier fix of this release had caused it.

**How it showed.** After another host's overwrite, each `sendfile` of a range got `ESTALE`, and a new mapping SIGBUS, despite an `fstat` and a seek.

**Cause.** The kernel skips and repeats reads for its cache, so only one at offset 0 counted as a seek.

**Fix.** The mount notes the ranges that it has ever put into the cache. A read that the reader cannot have reached through those is a seek, and so is one elsewhere after a page has failed it. It frees the reader once a `stat` or an open has rid the cache of the old version.

**Rejected.** Freeing the reader at its `fstat`: a web server's thread makes one for another request amid a download.

**Cost.** A seek forward within cached ranges cannot be told from reading on, and still fails once.

**Tests.** `TestOnlyASeekFreesSendfileOfItsVersion`.
