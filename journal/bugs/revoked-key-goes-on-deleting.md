# A revoked key went on deleting

**Found by** an outside test of keys and the audit trail.

**How it showed.** A `DeleteObjects` that waited for the trail deleted 872 files 20 s after its key was revoked. With 150 such requests and no fault, the key went on for 14 s.

**Cause.** A write checked its key only after a body. Single and batched writes had a retry loop each.

**Fix.** One loop, `committer.drive`, checks the key before each attempt, as does a rename before its decision. A write that has waited for the stores looks again when its command is made. A command that has left the gateway [has a deadline](resumed-gateway-lets-ended-keys-in.md).

**Tests.** `TestAKeyThatEndsWhileItsWriteWaitsChangesNothing`.

**Cost.** A lookup in memory for each attempt. A small append's first attempt pays one comparison.
