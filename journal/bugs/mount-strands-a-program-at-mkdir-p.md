# `mkdir -p` of an emptied folder locks a program out (open)

**Found by** an outside test of [the fix for successors](mount-puts-a-program-into-its-folders-successor.md), which has caused it.

**How it showed.** A program waited in a spool without a marker, whose last file was deleted through HTTP. After another host's `mkdir -p`, it got `ESTALE`.

**Cause.** A marker from `mkdir` counts as a new folder's.

**Still open.** `mv d e; rm -r e; mkdir d` leaves the same keys. Going on would there let the program delete another folder's files, which is worse than a failure.
[A predecessor's later rename](mount-takes-a-predecessors-rename-for-its-own.md) can have the same effect. A time for each former place in the note would mend that, and was not tried.

**Tests.** `TestAProgramStaysInAnEmptiedFolderThatAnotherHostMakesAgain` and `TestAnIdleProgramStaysInAFolderWhosePredecessorMovesOn` are expected to fail.
