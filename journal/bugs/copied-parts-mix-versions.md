# A copy in parts joined two versions of its source

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** A source was replaced between two `UploadPartCopy` without conditions. The completion got 200, and made an object that had never existed.

**Cause.** Parts were compared only if their source was the object that the upload replaces.

**Fix.** A part that is a range notes its source's name, file and rewrite version. The completion gets 409 if one name has two. Appends do not count, nor do parts that named their ETag or are whole objects.

**Tests.** `TestPiecesOfTwoVersionsAreNotJoined`.

**Cost.** About 50 bytes for each such part. A client that means to join ranges of two versions must name them.
