# A folder's time did not move with its names

**Found by** an outside test of the mount.

**How it showed.** `find -type d -mtime +30` chose a folder in which a log had just been created.

**Cause.** A folder showed its marker's time, which only `touch` changed.

**Fix.** Each change of a name sets the time of its folder's marker, and makes one if there is none. So all mounts see it. Other clients know no markers, which took [another fix](folder-time-misses-other-clients.md).

**Rejected.** The newest time among its files would take a whole listing for each step of a path, and miss deletions. Always showing the present would make each folder seem to change while a program archives it.

**Cost.** One more write for each change of a name. A folder in which a mount has made a file outlasts its files.

**Tests.** `TestAChangeOfNamesMovesItsFoldersTime`.
