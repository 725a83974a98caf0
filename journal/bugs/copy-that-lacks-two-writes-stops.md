# Meta folders that lack two appends stop the cluster (open)

**Found by** an outside test of restarts on old folders.

**How it shows.** All meta folders go back by two small appends. Every group stops as an old copy, though docs/guarantees.md says that a copy which lacks the last few writes goes on. Nothing is lost, and the status says why.

**Cause.** A store drops the entries before each position that it is told. So it keeps only the writes that were in flight together.

**A fix was built, and taken out again** ([the patch](../sequels-from-the-stores.patch)). A store remembered eight entries behind its position. An outdated candidate with all votes adopted
those that a quorum of its panel had, and was then judged as ever. The marked test passed. But:

- **It traded safety for availability.** All seven seeds of `TestWrongFolders` that boot copies which lack three writes then failed. The copies go on and take writes, and the operator puts the right folders back, which lack those.
  Any copy that goes on by itself has this effect, so the promise conflicts with a stronger one: that the right folders bring everything back. The cluster must wait.
- It worked only by luck. The stores never get the entries for which no client waits, and one of those between two appends stopped the copy as before. Four of six stories with three appends to each of two shards stopped.

A copy that lacks only the writes in flight has to go on all the same, as it cannot be told from a power cut.

**Test.** `TestFoldersThatLackOnlyTwoAppendsGoOn`, which is expected to fail.
