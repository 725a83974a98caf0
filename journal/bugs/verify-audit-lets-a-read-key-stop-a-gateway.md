# With ?verify-audit, one read key stopped a gateway

**Found by** an outside test of keys and the audit trail.

**How it showed.** Beside 1,400 checks of a log of short lines, another key's appends took 20 s, and did so for 30 s after the clients had left.

**Cause.** The check computed an HMAC for each line, under no limit on cores, and never looked at its context.

**Fix.** `files.Service.Computing` gives out three cores by key, for 32 KiB at a time. The MD5 for s3cmd and the checksum of a copy onto itself use it too. A line that has no seal at all needs no HMAC.

**Tests.** `TestOneKeysComputingLeavesACoreToAnother`.

**Cost.** One key's checks and checksums get two cores of a gateway.
