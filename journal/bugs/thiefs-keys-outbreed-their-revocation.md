# A thief's admin keys make each other faster than they are revoked

**Found by** a tester of the runbooks, on real processes.

**How it showed.** The thief made an admin key for all buckets, and with the newest the next, 30 times a second. The operator rotated, and revoked all listed keys in a loop.
The list grew from 72 to 728, and the thief stayed in.

**Cause.** A listed key could make another with the right to make keys, and a revocation ends one key.

**Fix.** Only `admin_token` and the authority make an admin key for all buckets. After a rotation the thief's stock of those can only shrink, and the keys that they make can make none.
Revoking a key's successors with it was not built: it would end honest keys whenever their maker is replaced.

**Test.** `TestAListedKeyMakesNoKeyThatMakesOthers`.

**Cost.** A documented right is gone: an admin key for all buckets gets 403 when it asks for another such key. It still makes all other kinds.
