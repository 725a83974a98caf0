# `quarry tail` printed a piece of another version

**Found by** the review of 0742b95.

**How it showed.** While a file was being replaced again and again, about half of the runs printed what was the end of no version, and exited with 0.

**Cause.** The size, the search for lines and the printing were three requests, and nothing tied them together.

**Fix.** Each later request, a follow included, must find the first one's version with at most some appends (`Info.Extends`). Otherwise nothing has been printed yet,
and it begins again, up to 20 times. After that it exits with 4.

**Tests.** `TestTailPrintsTheEndOfOneVersion`.

**Cost.** None.

**Review.** Its test fails without the fix, and the reproduction passes. `--bytes`, `--from` and `--follow` were read, and go through the same check.
