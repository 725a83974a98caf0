# A copied file ignores the rule of its new bucket

**Found by** an outside test of backups and upgrades.

**How it showed.** A linked file had been renamed into another bucket. After a restore or `sync --from`, it expired although that bucket's rule was lengthened.

**Cause.** A fix had added `Link.Ruling` to the entry, and nothing made anyone add it to the description. `TrashAs`, the MD5 of a put and the doubts about the two dates were missing likewise.

**Fix.** Descriptions have all of them, and `?import-link` takes `&ruling`. The put of the first name counts the rules of the ruling names already. Otherwise it could be refused as expired, and the guest would be placed first and leave the file without an owner.

**Cost.** Until an upgrade is finished, a cluster refuses such a file.

**Test.** `TestCopiesHaveAllThatDecidesTheirFilesLives`. `TestEachFieldOfAnEntryIsCarriedOrHasAReasonToStay` fails when the entry gains a field, and `TestAnImportOfAnExportGivesTheSameEntry` until that field is carried.
