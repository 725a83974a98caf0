# A thief keeps an admin token after the runbook for a stolen gateway

**Found by** a tester of the runbooks, on real processes. The second and third way were found by reading, while the first was fixed.

**How it showed.** The thief made an admin key with the stolen token. After the operator's rotation, and before that key's revocation, he began a rotation of `admin_token` with it.
That version was in no list, and stayed valid.

**Cause.** A secret could leave a successor behind the operator's back, in three ways:

1. A listed key could begin a rotation.
2. `quarry key rotate token admin_token s3` ended the old `token` first. The old `admin_token` could then still begin another version of it.
3. A request to make a key was checked only when it began, so its body could be held back until the key had ended.

**Fix.** Only `admin_token` and the authority begin a rotation. The command finishes `admin_token` first, so a thief's version of another key makes it fail, and the next run ends that.
A key is made only after a look at the present roster, and not if any key is revoked in between. The runbook says to list the keys until only new ones are left.

**Tests.** `TestAListedKeyGetsNoVersionOfAKeyOfClusterJSON`, `TestAnOldAdminTokenGetsNoVersionThatOutlivesTheRotation` and `TestAnEndedKeyMakesNoOther`.

**Cost.** An admin key for all buckets gets 403 for `?begin`. Making a key takes one more read of the root group.
