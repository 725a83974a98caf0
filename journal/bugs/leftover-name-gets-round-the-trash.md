# A leftover name took a moved file round its new bucket's trash

**Found by** an outside test of rules, links and the trash.

**How it showed.** A linked file was renamed into a bucket with a trash. A put through its other name, in a bucket without one, replaced it and kept no copy.

**Cause.** The new name stays a guest while the old bucket has another, and only the file's own bucket and that of the name used were asked.

**Fix.** The buckets that it was renamed into count too, also once it has lost that name. The longest trash gets it, unless it is lost through one of its own names in a bucket that has one.

**Tests.** `TestALeftoverNameDoesNotGetRoundTheTrashOfAMovedFile`, `TestFilesLiveAsLongAsTheContractSays`.
