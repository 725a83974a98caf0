# A program that entered a folder during its rename could delete the successor's files

**Found by** an outside test of [the fix for a predecessor's rename](mount-takes-a-predecessors-rename-for-its-own.md), which had reopened this case.

**How it showed.** One host ran `mv logs logs.1`. Meanwhile a program on another entered `logs/web`, which had no marker. The moved files were then compressed, and `logs/web/new.log` was put. The program's `rm *` deleted that.

**Cause.** A folder's marker moves first, and its time was taken for the rename's. The other mount had seen the folder later than that, and so took the rename for a predecessor's.

**Fix.** Once all files have moved, the mount truncates the empty marker, which moves its time, and puts back the time that programs see.

**Test.** `TestAProgramThatEntersDuringARenameDoesNotGetIntoTheSuccessor`.

**Cost.** Three more requests for each rename of a folder. One that fails halfway leaves the earlier time.
