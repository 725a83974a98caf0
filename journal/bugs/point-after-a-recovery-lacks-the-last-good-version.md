# After a recovery, the newest point lacks a lost file

**Found by** an outside test of backups and upgrades.

**How it showed.** A recovery brought back a file that a rename had replaced, without its bytes. The next point had no version of it, though earlier ones had two.

**Cause.** The search for a last good version looked only at the newest point of each chain, and only for the file's id.

**Fix.** The same pass through the indexes also sees the files that go. If none has the id, the last one that had the name stands in. A file that is still there does not, as after a rotation, and neither does a link from another bucket.

**Cost.** The stand-in can be a file that was deleted on purpose. A restore warns that it is an older version, and exits with 8.

**Test.** `TestAFileThatARecoveryBringsBackGetsItsLastGoodVersion`, `TestAReplacedFileStandsInForOneThatWasLostBeforeItsBackup`.
