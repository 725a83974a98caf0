# A copy, a restore or a recovery ended the audit trail without a word

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** The new cluster had the trail's files, but recorded nothing.

**Cause.** None of the commands looked at the setting.

**Fix.** `sync --from` lists the trail among what it has not carried over. A restore that brings a trail's files, and a recovery, say so if the trail is off.

**Tests.** `TestACopyNamesTheTrailThatItEnds`.
