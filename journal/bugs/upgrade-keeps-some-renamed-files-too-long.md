# Upgrade keeps some renamed files too long

**Found by** an outside test of [the mending of old records](files-renamed-before-the-finish-expire-early.md).

**How it showed.** At `upgrade finish`, rotated logs whose one rule had changed its anchor became permanent. A link that was renamed within another bucket gained a say: the owner's `existing` no longer ended the file, and that bucket's could end a permanent file that had only this link.

**Cause.** Their records equal those of files that had lost a rule, or were moved into that bucket, and would expire early.

**Fix.** A permanent file with only such links is left alone. The rest is open: not to mend would lose the other files.

**Test.** `TestMendingGivesNoGuestThePowerToEndAPermanentFile`, and the marked `TestMendingKeepsTheExpiryOfALogThatWasRotatedUnderOneRule`.
