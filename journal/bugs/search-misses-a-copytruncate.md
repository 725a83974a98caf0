# A search missed the lines that `copytruncate` moved

**Found by** reading the manual, which stated it as a limit.

**How it showed.** While 300 logs were copied and emptied, 192 of 195 searches ended with 0 or 1 and lacked lines. With the fix, none of 54 did.

**Cause.** An emptied file loses no name, so the feed says nothing, and its copy came after the listing.

**Fix.** A file whose rewrite version has changed since its listing counts as gone. A page with a file that was ever rewritten is listed twice. After any such loss the walk looks again from where its answer began, for copies under earlier keys.

**Tests.** `TestOneRotationIsFoundBeforeWhicheverMessageOfASearchItComes`, and `TestASearchFindsWhatWasLoggedWhileLogsAreRotated`, which holds random searches against a model.

**Cost.** A copy's lines can come twice. **Still open:** a copy under a key that an earlier answer has passed, and one under an earlier key that was unfinished when it was searched.
