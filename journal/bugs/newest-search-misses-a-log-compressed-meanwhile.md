# `--newest` missed a log that was compressed meanwhile

**Found by** an outside test of searches.

**How it showed.** It gave 8 of 32 lines, and exited with 0.

**Cause.** A round opens each file twice, and took one that was gone the second time for one without a match. A copy's lines also take the copy's commit time, so later rounds took them for reported.

**Fix.** A file that is gone or rewritten at its scan makes the round look again for new and changed files. The cursor has a census of the first round's files. A later round ends with `search_incomplete` if one of those has gone or been rewritten, and a newer file has a match whose rank may have passed the cursor.

**Tests.** `TestOneRotationIsFoundBeforeWhicheverMessageOfASearchItComes`, and `TestASearchFindsWhatWasLoggedWhileLogsAreRotated`, which holds random searches against a model. `TestTheNewestLinesSayWhenACopyHasPassedTheirCursor`.

**Cost.** The first round lists a prefix of over 1,000 files twice. A search in several rounds can end as incomplete after an unrelated deletion beside a new file without times.
