# A backup trusts a proxy's answers

**Found by** reading the code of backups.

**How it showed.** Against a test server, a 404 without XML counted as a missing object, and a whole object as the range that was asked for. The first can give a backup a new id, and both make sound packs look damaged. An index whose download kept breaking off failed a restore, though it had a second copy.

**Cause.** The S3 library calls any 404 `NoSuchKey`, and takes 200 for a range. Only damage led to the second copy.

**Fix.** Such a 404 or 410 is an error of the service. A range is cut out of a whole answer. Any failure leads to the second copy.

**Cost.** Behind a proxy that ignores ranges, each block costs its pack.

**Test.** `TestOnlyS3CanSayThatAnObjectIsMissing`, `TestARangeThatIsIgnoredIsCutOut`, `TestAnIndexWhoseDownloadBreaksOffIsReadFromItsSecondCopy`.
