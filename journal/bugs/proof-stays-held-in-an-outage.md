# Nobody passed on a token's end if the root group went down in `?finish`

**Found by** reading, after [the fix for a gateway that dies there](held-proof-is-never-released.md).

**How it showed.** The root group went down between the two commits that end a token, and `?finish` answered 200. A gateway that had missed the first commit went on letting the token in, though it reached the gateway that had ended it.

**Cause.** No node passed on a proof before the second commit, which says that the stores know of the first.

**Fix.** Gateways and repackers pass on held proofs too (`proofsToPassOn`). They get only rosters that the stores know of, and the finishing gateway has that roster before it answers.
Meta nodes and stores get each roster at once, and still wait. A gateway that reaches only stores then reaches no node that knows, and `quarry key rotate` fails until it has confirmed.

**Tests.** `TestAKeyEndsEverywhereThoughItsProofStaysHeld`. `TestNoKeyEndsOnAGatewayBeforeTheStoresKnowOfIt` still passes.

An independent tester showed on real processes that the held proofs are passed on where ccc43f8 failed.

**Cost.** None.
