# Console live loses lines to a compressing rotation

**Found by** an outside test of the fix for Live's doubled lines.

**How it showed.** Live on a folder missed 25 of 245 lines, in five rotations that compressed at once.

**Cause.** It skipped every compressed copy, even if the original had vanished before it was read to its end.

**Fix.** When a log vanishes, its oldest copy takes over at the offset that was reached. Newer copies are shown whole, as a doubled line is better than a lost one.

**Test.** `TestLiveTakesALogsLastLinesFromItsCompressedCopy`.
