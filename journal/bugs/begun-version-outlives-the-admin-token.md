# A version that a thief began outlives the rotation of his admin token

**Open.** **Found by** a tester of the runbooks, on real processes, as the simple form of [another bug](stolen-key-outlives-the-runbook.md).

**How it showed.** The thief began a rotation of `token` with a leaked `admin_token`. The operator rotated `admin_token` alone, and `quarry key list` was empty. The thief's version went on reading all files.

**Cause.** A version does not depend on the secret that began it, and no command lists unfinished rotations.

**Why it is open.** The plain fix ends a version with the secret that began it. It was not built: the thief's request is the very one of `quarry key rotate token --keep-old`,
so a rotation of `admin_token` would end an honest `token` that clients already use, where it promises to spare other keys. A safe fix needs the operator to say which versions are his, and so a list of them in the API.

The runbook says to rotate all three keys after a leak, which ends the thief's version. The command now says so too, when it rotates `admin_token` without the others. Neither is a fix.

**Test.** `TestNoVersionOutlivesTheAdminTokenThatBeganIt`, which is expected to fail.
