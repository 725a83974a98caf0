# A search missed a log that was copied over an existing file, and then emptied

**Found by** an outside test of searches.

**How it showed.** After `cp app.log app.log.old; : > app.log`, where `app.log.old` existed, a search ended with `done`.
It had 10 of 100 lines with `order=newest` in pages, and none by key with the copy under an earlier key.

**Cause.** A put keeps a file's id. The second look and the census both took only a new id for a possible copy.

**Fix.** The second look also returns the files that were rewritten since they were met. Lines can move on while it lists, so up to
four more looks follow them. Ordinary puts look the same, and so those looks never end in `search_incomplete`.
The census has two more sums, of losses and of rewrites. The newest lines end with `search_incomplete` if both have changed,
and a rewritten file has lines that rank as reported. Puts alone change only the second.

**Tests.** `TestASearchFindsWhatWasLoggedWhileLogsAreRotated` now copies over existing files. It fails without the fix.
`TestTheNewestLinesTellACopyOverAnExistingFileFromOrdinaryWrites` and `TestASearchComesToItsEndWhileFilesAreReplacedAllTheTime` have the ordinary writes.

**Cost.** A search that looks again may list up to four more times, and report a replaced file in several versions. That was not timed.
A cursor of the newest lines has eight more numbers. To them, a put with a later append to the same file looks like an emptied log.

**Limit.** Lines that move from one existing file to the next during each of those looks can still be missed.

**Left, by reading.** A search in pages, newest first, can end with `search_incomplete` for no reason, if a file that was once rewritten goes between two pages. And after eight looks at which late files were replaced, a search ends as done.
