# A predecessor's rename passed for the folder's own

**Found by** an outside test of [the fix for successors](mount-puts-a-program-into-its-folders-successor.md).

**How it showed.** After `mv logs.1 logs.2`, a program entered `logs`, which had no marker, and renamed its only file. From then on it got `ESTALE`.

**Cause.** Any marker that had once been at the prefix counted if it had moved after the folder's oldest file was written.

**Fix.** It must have moved after the mount last saw the folder there, or moved it there, or else hold one of its files. And a rename within a folder makes the marker first.

**Cost.** That time is the mount's own. A rename is missed if it began before the last look, or the clock is ahead, and the first four known files have left the new place too.
A predecessor that moves on between two looks, while all known files change, [still gives `ESTALE`](mount-strands-a-program-at-mkdir-p.md): the note has no time for each place.

**Tests.** `TestAProgramStaysInAFolderWhoseFilesComeAndGo`, `TestAProgramStaysBelowAFolderThatItsMountHasPutInAnothersPlace`.
