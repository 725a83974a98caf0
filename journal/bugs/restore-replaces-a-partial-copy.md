# A restore without `--overwrite` replaces the copy of a partial one

**Found by** an outside test of the copying commands.

**How it showed.** A full restore put a link in place of a file that `--prefix` had brought. A program that had it open lost its later writes. And if the other copy had been given an expiry, both names expired.

**Cause.** The first fix of [a needless `taken`](full-restore-takes-a-partial-one-for-other-files.md) took an unchanged file for an unused one, and did not look at the file that it linked to.

**Fix.** Without `--overwrite` nothing is replaced. Missing names are linked to the copy that is there, also in a folder, and any other equal copy counts as `present`.

**Cost.** Such a copy stays a separate file until a run with `--overwrite`.

**Tests.** `TestAFullRestoreReplacesNoFileOfAPartialOne`. `TestAFullRestoreLinksTheNamesThatAPartialOneHasBrought` demanded the replacement, and now demands it of `--overwrite`.
