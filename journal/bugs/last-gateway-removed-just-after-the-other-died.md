# The last running gateway was still removed if the other had just died

**Found by** a tester of [the first fix](last-live-gateway-is-removed.md), with real processes.

**How it showed.** One of two gateways was killed. For three seconds, `quarry node remove` still took the other out, and then none ran.

**Cause.** The removal went by the roster, which takes some seconds to say that a node is down.

**Fix.** Just before the commit, one of the other gateways must answer a call (`anotherGatewayAnswers`). That one may still die a moment later, as it may at any time after a removal.

**Test.** `TestAGatewayStaysIfTheOtherHasOnlyJustDied`. The tester's case is refused now, at once and after two seconds.

**Cost.** One call to each other gateway. The removal of a gateway waits for that call's timeout if another has just fallen silent.
