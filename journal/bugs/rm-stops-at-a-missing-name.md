# `rm` stopped at a missing name

**Found by** an outside test of the recursive verbs.

**How it showed.** `rm -r a b` left `b` if `a` was missing, and did not say so. `rm a b` did the same.

**Cause.** Any error ended the loop.

**Fix.** Each missing name is reported, the others are removed, and the exit code is still 3.

**Tests.** `rm.txtar`.
