# A copied link escapes the trash

**Found by** an outside test of backups and upgrades.

**How it showed.** A file of a bucket with a trash had only a link in another bucket left. In a restored or copied cluster, deleting that link destroyed the file.

**Cause.** No description had `Entry.TrashAs`.

**Fix.** It is exported, imported and compared, with [the rest of the record](restored-file-ignores-the-rule-of-its-new-bucket.md).

**Cost.** Until an upgrade is finished, a cluster refuses such a file.

**Test.** `TestCopiesHaveAllThatDecidesTheirFilesLives`.
