# Each changed folder cost a look at all new markers

**Found by** an outside test of [the fix for successors](mount-puts-a-program-into-its-folders-successor.md).

**How it showed.** After another host had added a file to each of 600 folders, `find` took 104 s in place of 19.

**Cause.** Each folder that had gained a marker was searched for, and each search read all 600 markers.

**Fix.** The mount remembers the markers that tell of no rename, by their id and the time that a rename would change. That `find` now takes 17 s in place of 11.

**Cost.** Up to 40,000 such entries. Each search still lists up to 10,000 keys.

**Tests.** `TestSearchesReadAMarkerAgainOnlyAfterItsRename`.
