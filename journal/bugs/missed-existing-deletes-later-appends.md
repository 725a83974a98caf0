# A missed `existing` deleted appends that were acknowledged later

**Found by** an outside test of rules, links and the trash.

**How it showed.** A rule with `existing` was set and removed while shards were down. They returned, took appends to the old logs, and seconds later those were gone with their new lines.

**Cause.** A shard took writes to a file that exists without the rules that it lacked. It then ended the file as of a time before them.

**Fix.** Any change from a gateway with newer rules brings those first. The gateway may lack them too, and an append cannot wait for the root group. So `existing` also spares a file that was written after the end that it would give it.
That leaves out the first five seconds after the change was stored, or every busy log would escape. A change that some shard lacks is not answered in that time, so those writes overlap it.

**Cost.** Such a file keeps its old lines and its old expiry, until `existing` is sent again.

**Tests.** `TestAMissedExistingEndsNoFileThatWasWrittenAfterwards`.
