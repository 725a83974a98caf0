# A new marker locked a program out of its folder

**Found by** an outside test of the mount's fixes.

**How it showed.** A client deleted only a folder's marker, and another host made a file there, and so a new marker. A program in the folder got `ESTALE` from then on.

**Cause.** Any other marker counted as [a successor's](mount-puts-a-program-into-its-folders-successor.md).

**Fix.** The folder stays the same if the marker comes from no `mkdir` and no rename, a file that the mount knows is still there, and the old marker is not found elsewhere. Without such a file nothing tells it from a successor, and it gives `ESTALE`.

**Cost.** One search, of at most five seconds.

**Tests.** `TestAProgramStaysInAFolderWhoseMarkerIsMadeAgain`.
