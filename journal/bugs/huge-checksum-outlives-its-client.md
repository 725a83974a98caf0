# A checksum of a huge sparse file ran on after its client had left

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** A copy of a file of 1 PiB onto itself, with a new checksum, kept a core busy for days.

**Cause.** No write ends with its client.

**Fix.** This one does if the object has over 5 GiB, which S3 itself would not copy at once. It also ends when the gateway stops.

**Tests.** `TestTheChecksumOfAHugeObjectEndsWithItsClient`.

**Cost.** The client of such a copy must stay connected.
