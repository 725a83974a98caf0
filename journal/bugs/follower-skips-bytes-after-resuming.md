# A follower that resumed went on in rewritten content

**Found by** the review of 0742b95.

**How it showed.** A follower lost its gateway, and the file was truncated and written again meanwhile. It went on at its old offset without an error.

**Cause.** It compared only the file's id and the last 4 KiB that it had read, which may be none, or equal.

**Fix.** Answers carry `Quarry-Rewrite-Version`, by which a gateway already ended its follows, and a follower resumes only if that is unchanged.

**Tests.** `TestAFollowerNoticesARewriteWhileItResumes`.

**Cost.** The API gains a header.

**What remains.** A follower resumes by its name. If the file was renamed before the gap, it ends with `ErrNotFound` or `ErrChanged`, and gets no wrong byte.

**Review.** Its test fails without the fix, and the reproduction passes. Every verb that changes existing bytes was checked to raise the rewrite version.
