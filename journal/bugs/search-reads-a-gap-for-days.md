# A sparse file held up every search of its prefix

**Found by** an outside test of sparse files.

**How it showed.** With a gap of 1.25 TB in `lastlog`, `quarry grep` had printed nothing after 40 s. It now takes 0.1 s.

**Cause.** Every zero went through the matcher.

**Fix.** Gaps of 2 MiB or more come from the layout. Segments, context and the start of a period jump over them. The matcher sees a line's first 8 MiB, and of a gap behind those under 1 MiB.

**Tests.** `TestGapsCostNextToNothingAndChangeNoAnswer`. `TestASearchEndsWhenItsClientLeaves` had used a gap to make searches endless, and now uses a slow pattern.

**Cost.** One more pass over the layout of a file of 2 MiB or more. A pattern that counts a gap's zeros in cycles of 17, 19 or the like can answer otherwise.
