# Two renames that crossed got 503 when commits were slow

**Found by** someone who is not recorded. It was first noted as what remained after the fix of [recent-meta-backup-loses-writes](recent-meta-backup-loses-writes.md).

**How it showed.** A rename of a over b ran beside one of b over a. With commits of 400 ms, 2 requests of 20 got 503, and with commits of a second half of them did.

**Cause.** Each froze the other's file, both gave up, and both paused for a random time. So they often met again, and each attempt takes seven commits out of a request's 20 s.

**Fix.** The transaction with the lower id tries again at once, and the other pauses. The one that gives way gets the time of two attempts added to its limit, once (`write.giveWay`).

**Tests.** `TestRenamesThatCrossSucceedThoughEveryCommitIsSlow`. In a longer run none of 200 requests failed with commits of up to 1.2 s, and 1 of 40 just beyond. At 1.5 s a call to a shard times out anyway.

**Cost.** A link or a rename that has given way may try for up to 40 s before it gets 503.

**Review.** The fix reset the pause at each attempt, so it never grew: 64 renames onto one name sent twice the commands, and one behind a stalled transaction made 43 attempts instead of 15.
The pauses grow again (`TestARenameThatStaysBlockedTriesEverMoreRarely`). Rings of three and eight renames all succeeded, with commits of 2 to 300 ms. The 40 s lie well within a request's term, which the shard checks anyway.
