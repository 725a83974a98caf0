# A full backup folder cannot be pruned

**Found by** an outside test of backups and upgrades.

**How it showed.** A follower used the last block of its disk. Then the prune failed too.

**Cause.** A prune must write two copies of a base before it may delete anything.

**Fix.** A backup in a folder keeps a reserve as large as its indexes, which a prune deletes when it meets a full disk. To delete first would have broken the order that makes a killed prune safe.

**Cost.** The indexes take twice their room. A place in S3 has no reserve.

**Test.** `TestAFullFolderCanBePruned`.
