# A full restore takes a partial one for other files

**Found by** an outside test of the copying commands.

**How it showed.** After `restore --prefix`, a restore of everything named 25 of the first run's 79 names as `taken`, and exited with 4. So did one into a folder.

**Cause.** Those files had an earlier name outside the prefix. The second run stored the file under that, and found another file where its link belonged.

**Fix.** The missing names are linked to the first run's file. Where that cannot be, as when it has only a guest name, an unchanged copy counts as `present`. To replace it with a link [lost data](restore-replaces-a-partial-copy.md).
In a folder, a link that is there already now counts as `present`.

**Cost.** Such a copy stays a separate file until a run with `--overwrite`.

**Test.** `TestAFullRestoreLinksTheNamesThatAPartialOneHasBrought`.
