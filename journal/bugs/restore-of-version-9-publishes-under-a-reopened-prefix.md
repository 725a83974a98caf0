# A restore of version 9 publishes a file under a reopened prefix

**Found by** reading [the fix for version 10](restore-publishes-under-a-reopened-prefix.md), and shown on the last release's program.

**How it showed.** Within one round, a public prefix was closed, a file was put there, backed up and deleted, and the prefix was reopened. The point had both the file and the public prefix.

**Cause.** Before version 10, two equal readings of a bucket's settings say nothing of the time between them.

**Fix.** A version that is there before and after one reading has been as public as that reading says. So after its last reading, a round asks again for the files that it has fetched under public prefixes.
If one has changed other than by appends, the round goes on from its own cursor, up to three times. After that the prefix is private in the point, and a warning names the file.

**Rejected.** Closing every prefix in such points would take each restored site offline.

**Cost.** Only before the finish: a request for each 1,024 changed public files, and the further passes. A prefix with many live playlists [may be private in most points](backup-closes-a-busy-public-prefix.md). Points that are stored already stay as they are.

**Tests.** `TestAPointOfVersion9DropsAFileThatWasThereOnlyWhileItsPrefixWasClosed`, `TestAPointOfVersion9ClosesAndNamesAPrefixThatStaysInDoubt`.
