# The newest lines did not come beside files that are replaced all the time

**Found by** an outside test of searches, before any release had it.

**How it showed.** Beside three small files that were each replaced 30 times a second, `quarry grep --newest` gave no line, and `search_incomplete`.

**Cause.** Each look for copies met new versions, which had gone again when they were scanned. After eight looks the search gave up.

**Fix.** If a file that only a later look has found is replaced or deleted, the search still looks again, eight times, but then ends as usual.
The loss of a file that the walk has listed counts as before, and so does an emptied log.

**Test.** `TestASearchComesToItsEndWhileFilesAreReplacedAllTheTime`, in both orders, with puts and with renames.

**Cost.** Beside such files, a round of the newest lines lists its prefix up to about 20 times.
Lines that are copied on and deleted again during each of eight looks in a row are now missed without an error. They cannot be told from such files.
