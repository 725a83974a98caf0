# A copy in parts erased appends to its source, once that had taken the destination's name

**Found by** a tester of [the fix for plain copies](copy-undoes-appends-to-its-own-source.md), on real processes. It is older than that fix.

**How it showed.** The parts were copied, the source was renamed to the destination, and an append to it was acknowledged. The completion replaced that file.

**Cause.** Whether a source is the object to be replaced was asked only when each part was copied.

**Fix.** The completion has the condition that the name leads to none of its parts' sources, unless it already guards that one's version.

**Tests.** `TestACopyInPartsUndoesNoAppendAfterItsSourceTookTheName`. The tester's script passes.

**Cost.** Such a completion gets 409 even if nothing was written since. A command names up to 10,000 files.
