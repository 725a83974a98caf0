# `sync --from` overwrites the last good copy

**Found by** an outside test of the copying commands.

**How it showed.** A log was copied. The source rotated it, and lost some of its bytes. The next run with `--overwrite` failed on the new name, and wrote the next log over the only sound copy.

**Cause.** A failure held back only `--delete`. Nothing told a copy of an earlier version from the copy of another file.

**Fix.** A copy's note shows the source's file id, also after a restore. Before the copy of another file is replaced, that file is read whole in the source. If it is there and cannot be read, the copy stays and is named. A release without exports is searched for the id, once for all files unless they move again.

**Rejected.** Copying the displaced file first. A rotation of n logs then takes n rounds, and two files that have swapped names wait for each other. So a source that fails between the check and the copy, within one run, can still cost the file. So can a copy that has no note.

**Cost.** A third read of each file whose copy is displaced.

**Test.** `TestTheLastSoundCopyOfARotatedFileStays`.
