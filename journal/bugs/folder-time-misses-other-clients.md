# A folder's time missed other clients' files

**Found by** a review of the mount.

**How it showed.** `find -type d -mtime +30` chose a folder into which a file had just been put through HTTP.

**Cause.** A folder showed its marker's time, which only mounts set, or else the start of the mount.

**Fix.** A `stat` of a folder lists it. A time that a program sets is stored with a digest of the names, and holds while they stay the same. A marker's other times hold unless a file or an inner folder is newer. A mount that sees the names change, or cannot tell, shows the present.

**Cost.** A listing for each `stat` of a folder, and for each time that is set. A time that an earlier release has set has no digest, and gives way to that of the newest file until it is set again. With `default_permissions` the kernel would ask for that listing at each step of a path, so the mount now checks other users' rights itself.

**Still open.** A deletion leaves no trace in a listing, so it is missed if no digest is there to compare with. Showing the present without one would make all folders new at each mounting, so that no cleanup by age would ever run. A time for each folder in the cluster would put a second shard into every creation.

**Tried.** Storing a digest at each change of a name makes the marked test pass, but gives a wrong time more often than it mends one: a folder into which a file was put through HTTP then shows the present to every new mount, where it now shows that file's time. Going by that file again would hide a deletion behind it.
Besides, `rm` then waited out `--retry-for` while any shard was down, and 2,000 new files in one folder took 36 s in place of 14, which grows with the square. It was taken out again.

**Tests.** `TestAnotherClientsChangeOfNamesMovesItsFoldersTime`, `TestAFolderIsNoOlderThanANameThatCameBeforeItWasLookedAt`, `TestOtherUsersOnlyRead`. `TestADeletionBeforeTheFirstLookMovesItsFoldersTime` is expected to fail.
