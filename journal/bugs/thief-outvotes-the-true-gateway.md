# With all of the operator's files old, a removed gateway's thief got new tokens

**Found by** a tester of [the fix for an old authority](old-authority-lets-a-removed-gateway-back.md), on real processes.

**How it showed.** After `quarry init` or `quarry key rotate`, the new `clients.json` listed the thief.

**Cause.** He called the true gateway removed, so both answers were dropped, and the command went on. A rotation asked nobody.

**Fix.** A command ends if only disputed answers are left, and a rotation asks first.

**Tests.** `TestNoCommandGoesOnWhileGatewaysAccuseEachOther` and `TestARotationFromOldFilesLeavesARemovedGatewayOut`.

**Cost.** Such a thief can make those commands fail, until the operator marks him in `authority.json`.
