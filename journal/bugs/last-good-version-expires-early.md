# The last good version of a live log expires early

**Found by** an outside test of backups and upgrades.

**How it showed.** A log with a sliding expiry lost its latest bytes. `restore --overwrite` called it expired, and mended nothing.

**Cause.** The last good version got the file's present time to live, but counted it from its own, older times.

**Fix.** It gets the whole present description, with both times, except for what describes the bytes. A longer time to live would have reached the same moment, but not under a later change of rules.

**Cost.** The restored bytes show the time of the lost write. `?since` still goes by their own.

**Test.** `TestALastGoodVersionLivesAsLongAsItsFile`.
