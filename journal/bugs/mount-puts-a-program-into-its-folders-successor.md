# A program got into its folder's successor (open where no trace is found)

**Found by** an outside test of the mount.

**How it showed.** A shell was in `current`. Another host renamed that and made a new one, whose file the shell's `rm *.log` then deleted.

**Cause.** A folder's inode was only a prefix.

**Fix.** A folder is known by its marker's id, or by that of the nearest marker above it. A lookup, a listing or a change in it gets `ESTALE` once another marker has the prefix, or the folder has gone or is being renamed. The successor gets an inode of its own. At first a missing marker was enough, and an outside test showed that its expiry locked a logger out. Now a folder that outlasts its marker is no longer known by it.

**Cost.** One more request for each lookup below a marker, made beside the other. A program in a folder needs the marker's shard, except for a file that the mount has seen there before. That waits a second. At first it failed too, as an outside test of this fix showed.

**Without a marker.** Such a folder is known by its first 64 files, and is the same while one of them keeps its name and id. Once none does, or a marker comes or goes, three things decide:

1. A marker tells whether `mkdir` has made it, or a rename has brought it. Either is another folder's.
2. The folder above must be the same.
3. A bounded search looks for the marker that a rename has left: by its id, or by its note and a time after that of the folder's oldest file. Earlier rotations have the same note, so if the time is [before the last look](mount-takes-a-predecessors-rename-for-its-own.md), a known file must be found there too.

The verdict stays until the folder's own marker is back.

| on three busy cores, one run | before | after |
|---|--:|--:|
| a `stat` in such a folder, ms | 0.6 to 0.9 | 1.4 |
| the first after all its files have changed, in a small bucket | 1.4 | 5.4 |
| the same with 12,000 keys in 150 folders | 1.2 | 82 |

The search needs all shards. A folder that was renamed away and back, and lost all its files unseen, now gives `ESTALE`. So does one that began within a second of a rotation, if its known files are moved into its predecessor.

**Still open.** After `mv d e; rm -r e` and a `PUT` of `d/log`, the cluster has the same keys as if the files of `d` had come and gone through HTTP, where a program must go on. No answer is right for both. A rename is also missed beyond the search's bounds, or if it has left no note.

| other way | why not |
|---|---|
| Give each folder a marker as it is entered | Reads would write, and folders whose logs have expired would stay for ever |
| Leave a key that records the rename | Every listing, `sync` and backup would show it, and it would keep a folder or the bucket from being empty |
| Search without a bound | A spool would list the whole bucket for each job |
| Fail whenever the search is cut short | In a large bucket, a program in a spool would get `ESTALE` after each job |

**Tests.** `TestAProgramDoesNotGetIntoItsFoldersSuccessor`, `TestAProgramDoesNotGetIntoTheSuccessorOfAFolderAboveIt`, `TestAProgramDoesNotGetIntoTheSuccessorOfAFolderWithoutAMarker`, `TestNoKindOfRotationPutsAProgramIntoTheSuccessor`, `TestAFolderThatWasFoundGoneDoesNotComeBackWithItsName`, `TestAFolderIsToldFromItsSuccessorInALargeBucket`.
`TestAProgramStaysInAFolderWhoseFilesComeAndGo`, `TestAProgramStaysInAFolderThatOutlastsItsMarker` and `TestAProgramReopensItsLogWhileTheMarkersShardIsDown` guard the other direction. `TestAProgramDoesNotGetIntoTheSuccessorOfAFolderThatHasLeftNoTrace` is expected to fail.
