# `mv` nested a busy folder

**Found by** an outside test of the mount. An earlier fix of this release had caused it.

**How it showed.** During `mv logs old`, another host kept appending to `logs/app.log`. `mv` succeeded, and left a part of the log in `old/logs/app.log`.

**Cause.** The other host made the log anew, the next pass met the moved one, and the rename returned `EEXIST`. `mv` takes that to mean that the target was there before, and moves into it.

**Fix.** A name is moved once. Its successor stays behind, as if it had come after the rename. Any other file in the way gives `EBUSY`.
That errno alone did not help, as `mv` moves into the target after any failure. So the mount refuses that one sequel of a rename that is half done.

**Tests.** `TestALogThatIsMadeAnewDuringItsFoldersRenameStaysBehind`, `TestAFoldersRenameThatMeetsANewFileFailsAndNestsNothing`.
