# Upgrade gives ingested logs an unrelated rule

**Found by** an outside test of the upgrade. It came from the mending of old records.

**How it showed.** An ingested log under a rule of an hour had once been linked. After the finish it lived seven years, by another prefix's rule.

**Cause.** Any file that named its rule was taken for one that a sliding rule might have covered before.

**Fix.** No rule came before the name with which a file was created, so such a file is left alone.

**Test.** `TestMendingLeavesAnIngestedLogThatWasOnlyLinked`.
