# `ls -l FOLDER` on a mount asked the cluster for each file

**Found by** an outside test of the mount.

**How it showed.** 10,000 files were unfinished after 15 s and 8,000 requests. `find`, `du` and rsync went the same way.

**Cause.** Each path looked its folders up again, which used up the half second for which a listing counts.

**Fix.** During that half second the kernel also keeps the names of the folders above. A call on such a folder itself checks it, and so does any file that is found in it. A page that has expired is fetched again once the thread that listed it has asked for 16 of its files.

**Tests.** `TestASweepOfAListedFolderAsksForFewFilesByThemselves`, `TestAPathThroughAFolderThatWasJustListedReachesItsSuccessor`.

**Cost.** A `stat` can be half a second old during such a sweep, as after any listing. A private folder on a mount with `--allow-other` is still asked for file by file.
