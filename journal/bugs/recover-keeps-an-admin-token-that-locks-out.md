# A recovery kept an ended admin token, which the operator could not use

**Found by** a tester of [the second seal](recover-cannot-open-later-seals.md), with real processes.

**How it showed.** A meta certificate ended, the `admin_token` was rotated, and the meta nodes' and gateways' machines went back to before both. `quarry recover` was refused with either token,
and nothing said that the `authority_token` gets in. After the recovery the ended token was refused too, until a gateway restarted and let it in.

**Cause.** The recovery spared the backup's `admin_token`, so that the operator would have one. But the gateways hear the stores' proofs that it has ended, and keep those only in memory.

**Fix.** The recovery ends that token as it does the other keys. `quarry recover` uses the `authority_token` if `authority.json` lies beside `cluster.json`, as `quarry key rotate` does, and otherwise names it when it is refused.
That token needs no roster, and makes a new `admin_token`.

**Its relative.** Such a recovery kept the backup's salt, which the ended meta node knows. Its thief could then open and make the later seals.
A recovery now draws a new salt if it learns only from others that a meta certificate has ended (`saltAfter`).

**Tests.** `TestARecoveryWithAnEarlierSaltBringsNoAdminTokenBack`, `TestARecoveryWithAnEarlierSaltLetsTheAuthorityMakeAnAdminToken` ([a replacement](../replaced-tests.md)), `TestRecoverGetsInWithTheAuthoritysToken`,
`TestARecoveryReplacesASaltThatAnEndedMetaNodeKnows`. In the tester's case the ended token now stays out.

**Cost.** After such a recovery the operator needs `authority.json`. The thieves of an ended meta node and of two stores can end the `admin_token` in a recovery, as they could the other keys.
