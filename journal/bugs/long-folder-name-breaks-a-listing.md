# `ListFolder` failed on a folder with a long name

**Found by** a tester's reading, and then shown on real processes.

**How it showed.** If a page ended within a folder whose name had over 1,020 bytes, the Go client's `ListFolder` got 400, and so would `quarry ls` and the client's `fs.FS`.

**Cause.** To skip the folder it asked for what comes after its name and a character of four bytes. That is longer than `after` may be.

**Fix.** It cuts that to the length of the longest key.

**Tests.** `TestAPageMayEndInAFolderWithALongName`.

**Cost.** None.
