# A node marked another node's folder as its own

**Found by** [the check of the promises on dc6b631](../fault-runs.md#the-rest-of-the-promises-on-dc6b631).

**How it showed.** A node was started on another's folder, whose top `FORMAT` had been deleted. It wrote its own `FORMAT` there, and the owner then refused to start.

**Cause.** A folder without that file counted as new. The marks of the folders in it were looked at only afterwards, and only those that the node's own role uses.

**Fix.** Before it writes that file, a node checks the marks in `log`, `state`, `slabs` and `scratch`. If one is another node's or of another format, it ends and changes nothing.

**Tests.** `TestAFolderThatLostItsMarkIsLeftToItsOwner` in test/lifecycle.

**Cost.** None.
