# Stored writes failed for another descriptor's failure

**Found by** an outside test of the mount.

**How it showed.** One program's append met a quota, which was then lifted. Another had the log open, and its next `write` returned `EDQUOT` though the bytes were stored. So did all its later calls.

**Cause.** A handle went by the file's last failure since its opening, whoever had lost the bytes.

**Fix.** It goes by its own. An `fsync` of a descriptor that has written nothing still reports the file's, as it can have no other purpose.

**Tests.** `TestARefusalFailsNoOtherDescriptorsWrites`.
