# A renamed file forgot the rule that gave its expiry

**Found by** an outside test of rules and expiry.

**How it showed.** After a rename under a short sliding rule, lengthening the first rule did not keep the file.

**Cause.** Two anchors add up to an expiry of two parts, but an entry remembered one name, the last to change either.

**Fix.** It remembers a name for each part, in backups too. The name that gave a part wins a tie, and `existing` no longer leaves a linked file without one. Keeping every former name was rejected: a rotated log would collect them without bound, and the removal of any of their rules would make it permanent.

**Tests.** `TestFilesLiveAsLongAsTheContractSays`. It also caught the first form of the fix, which forgot the name if `existing` met the file in the trash.

**Files that version 9 has renamed** [are mended at the upgrade](files-renamed-before-the-finish-expire-early.md). Until an upgrade has finished, a link or rename under another rule is refused if any rule of the file's bucket has another anchor than the new name's. Comparing only the two names let a rename in two steps through.
