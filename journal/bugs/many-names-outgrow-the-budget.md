# Appends to files with many long names can occupy a shard for long

**How it showed.** One log entry appended to 64 files, each with 256 names of 1 KiB. It took 50 to 95 ms on an overloaded machine, and a batch may have 16 times as many.

**Cause.** A file's entry has all its names, here 264 KB, and each append decodes and rewrites it. The budget of a log entry counts only extents.

**Fix.** None: this is open, and none was built. Charging the names to the budget is not enough, because a command that is turned away has decoded its entry already, and would do so at each repeat.
The names need records of their own, which changes the format. No data is lost and no answer is wrong: the shard's other requests wait.

**Tests.** `TestAppendsToFilesWithManyNamesShareTheBudget` shows it, and is expected to fail.

**Cost.** None.
