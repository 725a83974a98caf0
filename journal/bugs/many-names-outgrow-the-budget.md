# Appends to files with many long names could occupy a shard for long

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** One log entry appended to 64 files, each with 256 names of 1 KiB. It took 50 to 95 ms on an overloaded machine, and a batch may have 16 times as many.

**Cause.** A file's entry has all its names, here 264 KB, and each append decodes and rewrites it. The budget of a log entry counted only extents.

**Fix.** Files with over 8 KiB of names have a budget of their own, 1 MiB of names in a log entry (`catalog/manynames.go`). Beyond it, users' changes, swaps and repack reports
for further such files are answered BUSY, and repeated. A small record marks each such file, so it is turned away without being decoded, and other files are never turned away for it.
A file is paid for once in a log entry, so a batch's appends to it keep their order.

**Tests.** `TestAppendsToFilesWithManyNamesShareTheBudget`, `TestAFileWithManyNamesIsTurnedAwayUnreadAndHoldsUpNoOther`, `TestABatchKeepsItsOrderInFilesWithManyNames`.

**Cost.** The data folders' format is 8. A batch takes one commit for every four of the largest such files.

**What remains.** A sweep is bounded by its count of files, as before, whatever their names.

**Review.** Two batches at a time appended to 90 such files in two shards, while answers were lost and a meta node restarted. Each append landed once and in order, and none failed.
The budget rests only on replicated records, and a file that was turned away stays so for the rest of the log entry.
