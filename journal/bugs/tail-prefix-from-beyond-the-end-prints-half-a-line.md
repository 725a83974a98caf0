# Tail prefix from beyond the end prints half a line

**Found by** an outside test of the relatives of earlier fixes.

**How it showed.** `quarry tail -F --from N` printed half a line of a file that grew past N later.

**Cause.** Only an offset within the file was moved to its line's start.

**Fix.** Such a file is followed from its last line, and the lines that end before N are dropped.

**Test.** `TestAFollowedPrefixBeginsWithAWholeLineBeyondTheEnd`.

**A regression.** At first an offset within the file also dropped the earlier pieces of a line of over 16 MiB. Only the outside case checks that this has ended.
