# An unawaited copy of the version `null` lost its source

**Found by** an outside test that holds a record of requests against the promises.

**How it showed.** A client put A, copied `A?versionId=null` to B and deleted A, without waiting. 12 of 20 copies were old or missing.

**Cause.** The turn and the copy each parsed the source, and only the copy cut off the version.

**Fix.** Both use `copySource`.

**Tests.** `TestACopyThatNamesItsSourcesVersionKeepsItsPlaceAmongWritesToThatSource`.
