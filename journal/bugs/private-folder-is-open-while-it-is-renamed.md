# A private folder was open while it was renamed

**Found by** an outside test of the mount.

**How it showed.** Other users read its files under the old name during the rename, and for good if the renaming mount died.

**Cause.** Only the marker makes a folder private, and it moved first. Inner markers moved in no order.

**Fix.** A new private marker guards each target before any file moves. The old marker replaces it last, or stays if another host has left a file below it. A mount that knows the target also remembers its privacy amid the rename.

**Tests.** `TestAPrivateFolderIsShutAtEachStepOfItsRename`, `TestAFileThatStaysBehindInAPrivateFolderStaysPrivate`.

**Cost.** One more request for each marker, and four for a private one. A file that another host creates just as the marker leaves is open for two round trips, or until a `chmod` if it lands later still.
