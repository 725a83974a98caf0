# `sync --from` turns `Last-Modified` back

**Found by** an outside test of the copying commands.

**How it showed.** Between two runs, a name became a link to an older file. In the new cluster its `Last-Modified` was then the older file's, and S3 answered 304 to a reader that had the withdrawn content.

**Cause.** The older file counted as present, and an imported link left the time of its last naming as it was.

**Fix.** `?import-link` takes `named`, and raises that time. Where no link can carry it, because the link has gone again or the cluster is before version 10, `--overwrite` writes the file anew. It does the same if the tier was set later in the source. `restore` shares all of this.

**Cost.** A field in the command that decides a link, under version 10. A file that was linked and unlinked between two runs is copied again.

**Tests.** `TestACopyGetsTheTimesOfLaterLinksAndTiers`.
