# A `cd` or `rm -r` on a mount locked the folder for a whole retention

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** The folder's files had outlived their retention, but the folder could not be removed or renamed.

**Cause.** The mount's marker for a folder was a new file under the rule.

**Fix.** An empty file whose names all end in `/` is not retained, also one from before the upgrade. It comes under the rules with its first byte, or another name.

**Tests.** `TestAnUpgradeFreesAMarker`, `TestNoLinkTrashOrImportGetsRoundTheRules`.
