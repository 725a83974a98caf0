# Upgrade keeps some renamed files too long

**Found by** an outside test of [the mending of old records](files-renamed-before-the-finish-expire-early.md).

**How it showed.** At `upgrade finish`, rotated logs whose one rule had changed its anchor became permanent. A link that was renamed within another bucket gained a say: the owner's `existing` no longer ended the file, and that bucket's could end a permanent file that had only this link.

**Cause.** Their records equal those of files that had lost a rule, or were moved into that bucket, and would expire early.

**Fix.** The loss is fixed: a say that the mending has presumed only lengthens a life, also after a backup and a restore. Leaving alone only the files that had no name of their own at the finish was not enough, as that name can go later.

**Why the rest is open.** Version 9 keeps no earlier rules, and no count of a file's renames. So each of these pairs leaves one record under one set of rules:

| must expire | must be kept |
|---|---|
| a log is rotated, and its rule changes its anchor | a log is renamed under that rule from a longer one, and rotated; the first rule is removed |
| an ingested log is rotated, and its sliding rule is shortened | the same, with an ingest |
| a link from another bucket is renamed there, and the owner sends `existing` | one of two names is renamed into that bucket, and `existing` covers only the other |

Three ways to tell them apart were worked through, and each would lose a file of the right column. A rule for the whole bucket would bound what the lost name can get, but that name may lie in another bucket.
A file's shard is that of its first name, but two names can share one. A version of 2 shows a single rename, but a restore begins the count anew.
A file that is kept can still be deleted, so the mending keeps both. A [copy](old-copy-takes-a-moved-name-for-a-link.md) does not even show whether a link was renamed, so there plain links keep files too.

**Tests.** `TestAMendedGuestKeepsAFileButDoesNotEndIt`, `TestMendingGivesNoGuestThePowerToEndAPermanentFile`, and the marked `TestAPlainLinkFromAnOldBackupKeepsNoFile`, `TestMendingKeepsTheExpiryOfALogThatWasRotatedUnderOneRule` and `TestARenamedGuestDoesNotShieldAFileFromItsOwnersExisting`.

**A limit** since [the oldest version is 10](../the-oldest-version.md). Nothing was fixed. The finish names such files, and the tests pin that they are kept.
