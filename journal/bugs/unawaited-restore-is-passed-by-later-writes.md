# An unawaited restore from the trash was passed by later writes

**Found by** an outside test that holds a record of requests against the promises.

**How it showed.** A client restored a file and appended to it, without waiting. In 16 of 20 cases the append made a new file, and the restore found the name taken.

**Cause.** A restore took its turn under the file's id, and not under the name that it makes.

**Fix.** It takes it under both. One that gives no name counts as a batch until it has looked up the former name.

**Cost.** One lookup for each such restore.

**Tests.** `TestARestoreKeepsItsPlaceAmongWritesThatAreNotAwaited`.
