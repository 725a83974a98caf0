# Repeats added more than 256 refusals a second

**Found by** [the check of the promises on dc6b631](../fault-runs.md#the-rest-of-the-promises-on-dc6b631).

**How it showed.** A stand-in refused 1,000 appends of one Go client with 429. One second had 656 repeats, where docs/go-client.md allows 256.

**Cause.** Each of the 256 turns is paced by the pause of the request that holds it. A request that gave up handed its turn on at once, to one whose own pause was long over.

**Fix.** The turn sits out the pause of its last refusal, up to a second, before it is handed on. The request itself fails as promptly as before.

**Tests.** `TestRepeatsAddFewRefusalsASecondEvenAsRequestsGiveUp` in client.

**Cost.** When an overload ends, a refused request may wait up to a second longer for its turn.
