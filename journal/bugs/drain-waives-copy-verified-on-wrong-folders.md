# A drain gave up the only real copy on the word of wrong folders

**Found by** a tester of [the rescue of kept copies](repair-leaves-old-files-to-wrong-folders.md), on real processes. That change caused it, and it was never released.

**How it showed.** Three stores ran on empty folders, and the fourth was down and draining. The real disks returned while a gateway verified the slabs. The store could then be removed, and ten old files were lost.

**Cause.** The copies were read from the wrong folders, and only afterwards did the gateway look whether their stores were emptied.

**Fix.** It looks before the reading too.

**Tests.** `TestNoKeptCopyIsWaivedOnTheWordOfFoldersThatAreGone`. A tester of this fix found [what it had left](kept-copy-waived-for-a-down-store.md).

**Cost.** None. A drain that waits for a trusted store still reads those slabs again at each look.
