# A version that a thief began outlives the rotation of his admin token

**Found by** a tester of the runbooks, on real processes, as the simple form of [another bug](stolen-key-outlives-the-runbook.md).

**How it showed.** The thief began a rotation of `token` with a leaked `admin_token`. The operator rotated `admin_token` alone, and `quarry key list` was empty. The thief's version went on reading all files.

**Cause.** A version does not depend on the secret that began it, and no command lists unfinished rotations.

**Why it stayed open.** The plain fix ends a version with the secret that began it. It was not built: the thief's request is the very one of `quarry key rotate token --keep-old`,
so a rotation of `admin_token` would end an honest `token` that clients already use, where it promises to spare other keys. A safe fix needs the operator to say which versions are his, and so a list of them in the API.

**Fix.** The end of a rotation of `admin_token` also ends the other keys' unfinished versions (`keyring/unfinished.go`). The operator says which are his: by his `cluster.json`, by `--spare`, or by having begun them
as the authority. So `--keep-old` on `token`, followed by a rotation of `admin_token`, works as before. `quarry key versions` lists them.

The admin token ends first, or its thief could begin another version. That commit fails if any version was begun since the list was read, and its receipt holds the ids to end. So a repeat finishes the work,
and ends nothing newer. The server ignores a spared id that it does not know: the thief can end the operator's version, and a refusal would let him block the rotation. The command checks typed ids beforehand.

**Limit.** A thief who also *finishes* a rotation holds the key's only version, which nothing can replace but a new one. The operator's secret has then stopped working, and the command tells him to rotate that key.

**Tests.** `TestNoVersionOutlivesTheAdminTokenThatBeganIt`, `TestARotationOfTheAdminTokenEndsOnlyTheVersionsThatNobodyVouchesFor`, `TestARotationOfTheAdminTokenEndsTheVersionsThatTheOperatorDoesNotKeep`.
