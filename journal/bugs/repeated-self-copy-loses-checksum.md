# A repeated S3 copy onto itself got no checksum, or a later one

**Found by** a tester of every promise, on real processes.

**How it showed.** After an append, the repeat's answer lacked the first one's checksum. After another copy with SHA-256, it had that one.

**Cause.** The checksum came from the version that each attempt had just read.

**Fix.** The receipt keeps it, as [a completion's](repeated-completion-differs.md) does, and the answer is made of the receipt alone.

**Tests.** `TestARepeatedCopyOntoItselfGetsItsFirstChecksum`.

**Cost.** A few bytes in such a receipt.
