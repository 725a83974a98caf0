# A folder that had expired with its marker took no new files

**Found by** an outside test of the mount's fixes.

**How it showed.** A program was idle in a folder while a rule expired its marker and its last log. Each new file then got `ESTALE`.

**Cause.** A folder without keys counted as removed if it had had any marker.

**Fix.** A marker whose expiry has come counts as the folder's last file. One that has gone sooner still means `rmdir`.

**Cost.** That goes by the mount's clock. If it is behind, `ESTALE` lasts as much longer.

**Tests.** `TestAFolderThatHasExpiredWithItsMarkerTakesNewFiles`.
