# An old `authority.json` let a removed gateway's thief back into `clients.json`

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A stolen gateway was removed, and the keys rotated. `quarry init` then ran with an older `authority.json`, and asked the thief too. If he answered first, his address was back
in `cluster.json` and `clients.json`, their list of removed gateways was gone, and the next command sent him the new tokens.

**Cause.** Whom to trust, and what to write, came from the authority alone. The first answer that called itself current ended the asking.

**Fix.** The removals in `cluster.json` count too, and stay there until the authority has learnt them. The other gateways have a second after the first current answer, and
no answer counts whose certificate another answer calls removed. A rotation and `quarry up` obey the list as well.

**Tests.** `TestAnOldAuthorityLetsNoRemovedGatewayBack`.

**With both files old,** a tester of that fix still got the new tokens. The thief called the true gateway removed, so that both answers were dropped and the command went on. And a rotation asked nobody.
Now a command ends if only disputed answers are left, and a rotation that has the authority asks first (`TestNoCommandGoesOnWhileGatewaysAccuseEachOther`, `TestARotationFromOldFilesLeavesARemovedGatewayOut`).
The next tester delayed the true gateway's answer by a second. So a rotation asks again before it writes the new tokens (`TestARotationAsksAgainBeforeItWritesNewTokens`).

**Cost.** A change of members or a rotation takes a second longer while a gateway hangs. A thief whom neither file knows of can make both fail, until the operator marks him in `authority.json`.
If no true gateway answers within that second either, he is believed, as by [any client with an older file](removed-gateway-passes-for-its-host.md).
