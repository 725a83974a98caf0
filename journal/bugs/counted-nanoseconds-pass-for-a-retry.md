# Counted nanoseconds pass for a retry

**Found by** an outside test of the relatives of earlier fixes.

**How it showed.** Two equal pushes of 1,024 entries, with whole seconds plus each entry's index as nanoseconds, stored 1,024 lines.

**Cause.** Only the first 1,000 counted nanoseconds were discounted.

**Fix.** The digits below a millisecond must differ by more nanoseconds than there are records. That also covers counting up from a fine start.

**Test.** `TestEqualBodiesAreNewLinesUnlessTheirTimesRuleOutChance`.
