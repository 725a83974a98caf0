# A full restore takes a partial one for other files

**Found by** an outside test of the copying commands.

**How it showed.** After `restore --prefix`, a restore of everything named 25 of the first run's 79 names as `taken`, and exited with 4. So did one into a folder.

**Cause.** Those files had an earlier name outside the prefix. The second run stored the file under that, and found another file where its link belonged.

**Fix.** A link takes the place of a file that has the same bytes, times and attributes, and no name that the backup's file lacks. To link the rest to the first run's file would not do: if that has only a guest name, it can get no own one.
In a folder, a link that is there already now counts as `present`.

**Cost.** Such a name gets another file id, and the first copy goes to the bucket's trash.

**Test.** `TestAFullRestoreLinksTheNamesThatAPartialOneHasBrought`.
