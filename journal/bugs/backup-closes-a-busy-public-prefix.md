# A backup closes a busy public prefix

**Found by** an outside test of [the fix for reopened prefixes](restore-of-version-9-publishes-under-a-reopened-prefix.md), whose cost it is.

**How it showed.** A public file of a cluster before version 10 was put 15 times a second, and the backup ran 20 ms away. Its prefix was private after a restore.

**Cause.** No version lived long enough to be seen both before and after a reading of the settings.

**Why it is open.** Such a cluster gives the same answers if the prefix was closed while each of those versions was there, and to publish one is worse. The point cannot name the prefix for the restore, as the last release refuses an index with a new field.

**Test.** `TestABusyPrefixOfVersion9StaysPublic`, which is expected to fail.

**Ended** since [the oldest version is 10](../the-oldest-version.md): such a cluster is no longer backed up, and the marked test is replaced.
