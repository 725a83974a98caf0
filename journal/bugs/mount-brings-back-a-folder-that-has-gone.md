# A write brought back a folder that another host had taken away

**Found by** an outside test of the mount.

**How it showed.** After another host had renamed or removed a shell's working folder, `>>log` made it again. If a file had taken its name, the log was hidden.

**Cause.** A new name's key was made from the folder's last place, without a look at the folder.

**Fix.** Adding a name or a marker first checks that the folder exists, or that it [went with its last file](mount-emptied-folder-is-stale.md) and no file has its place. Otherwise the call gets `ESTALE`.

**Cost.** One more request for each new name. The check and the change are two requests, so a removal between them is still undone.

**Tests.** `TestNoChangeBringsBackAFolderThatAnotherHostHasTakenAway`.
