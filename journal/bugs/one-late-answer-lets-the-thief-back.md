# One late answer gave a removed gateway's thief new tokens

**Found by** a tester of [the fix before](thief-outvotes-the-true-gateway.md), on real processes.

**How it showed.** With old files, and the true gateway a second late, a rotation wrote a `clients.json` that listed the thief.

**Cause.** It asked only once, at its start.

**Fix.** It asks again before it writes the tokens. Two late answers still do it, which is listed under [removed-gateway-passes-for-its-host](removed-gateway-passes-for-its-host.md).

**Tests.** `TestARotationAsksAgainBeforeItWritesNewTokens`.

**Cost.** Another second while a gateway hangs.
