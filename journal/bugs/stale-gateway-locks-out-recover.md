# After a restore, a gateway that had missed a rotation took no admin token

**Found by** a tester of 36572c7, on real processes. That commit caused it.

**How it showed.** The meta nodes' data folders went back to before a rotation of `admin_token`, and the only gateway had missed it too. It refused the old token and could not check the new one, so `quarry status` and `quarry recover` failed.

**Cause.** A restarted replica lent only the roster that it had applied, which was the backup's. The proof that the old token had ended still came from the roster in its identity.

**Fix.** That part of the commit is undone, and a meta node lends the roster from its identity again.

**Test.** `TestAGatewayThatMissedARotationLearnsItBeforeARecovery`.

**Cost.** [The lesser bug](kept-roster-is-lent-too-soon.md) that it had fixed was open again, and has since been fixed in another way.
