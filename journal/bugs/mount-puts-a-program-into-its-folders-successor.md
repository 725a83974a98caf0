# A program got into its folder's successor (open without a marker)

**Found by** an outside test of the mount.

**How it showed.** A shell was in `current`. Another host renamed that and made a new one, whose file the shell's `rm *.log` then deleted.

**Cause.** A folder's inode was only a prefix.

**Fix.** A folder is known by its marker's id, or by that of the nearest marker above it. A lookup, a listing or a change in it gets `ESTALE` once another marker has the prefix, or the folder has gone or is being renamed. The successor gets an inode of its own. At first a missing marker was enough, and an outside test showed that its expiry locked a logger out. Now a folder that outlasts its marker is no longer known by it.

**Cost.** One more request for each lookup below a marker, made beside the other. A program in a folder needs the marker's shard, except for a file that the mount has seen there before. That waits a second. At first it failed too, as an outside test of this fix showed. If another client deletes only the marker, it must enter the folder again.

**Still open.** A folder with no marker at or above it has nothing that tells it from its successor: its files may all be replaced in plain use. And a successor without a marker looks like the folder itself, less its marker. The note of its rename could be found only by listing the bucket at each lookup. Giving each folder a marker as it is entered would make reads write, and keep for ever the folders whose logs have expired.

**Tests.** `TestAProgramDoesNotGetIntoItsFoldersSuccessor`, `TestAProgramDoesNotGetIntoTheSuccessorOfAFolderAboveIt`, `TestAProgramStaysInAFolderThatOutlastsItsMarker`, `TestAProgramReopensItsLogWhileTheMarkersShardIsDown`. `TestAProgramDoesNotGetIntoTheSuccessorOfAFolderWithoutAMarker` is expected to fail.
