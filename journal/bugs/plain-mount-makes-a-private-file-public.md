# A mount without `--allow-other` made a private file public

**Found by** an outside test of the mount.

**How it showed.** `gzip`, `sed -i`, `cp -a` or rsync on such a mount copied a file of mode 0600, and other users of another mount read the copy.

**Cause.** Only mounts with the flag heeded a mode. Listings also lacked the mark, so for half a second after one a private file showed 0644, which rsync and tar copied.

**Fix.** Every mount marks what is created private, and a plain mount's `chmod` marks it too. The mark is a suffix of the content type, so a file keeps its own. Listings carry it. A retention lets it change, or `cp -p` could not finish a file.

**Tests.** `TestWhatAPlainMountMakesOfAPrivateFileIsPrivate`, `TestARetainedFileOnlyGrowsThroughAMount`.

**Cost.** `cp -p`, rsync and tar take two more requests for each file that they begin as private. Listings lack the mark until the nodes run this release.
