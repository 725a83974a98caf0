# Upgrade forbids renames of moved files

**Found by** an outside test of the upgrade. It came from the mending of old records.

**How it showed.** After the finish, a file that had been moved by a link and a deletion got 403 for a rename between buckets without a trash.

**Cause.** Its former bucket is unknown, so it has the cluster's longest trash, which the rename would have ended.

**Fix.** That protection goes along with the file, and so bars no rename.

**Test.** `TestAnUnknownTrashGoesAlongWithItsFile`.
