# A request stayed at a frozen gateway for 4.5 s

**Found by** [the check of the promises on dc6b631](../fault-runs.md#the-rest-of-the-promises-on-dc6b631).

**How it showed.** Eight writers of one Go client appended while one of two gateways was paused. Most left it after 1.5 s, as promised. In three of four pauses, some took about three seconds more.

**Cause.** After half a second a request asks whether its gateway is frozen. The answer is no if the gateway has answered anything in the last half second, which may have been its last
answer. The request then asked again only after three seconds, the interval that is meant for followers.

**Fix.** Only requests that may rightly get no answer for long wait three seconds. The others ask every half second, and so leave within two seconds of the freeze.

**Tests.** `TestAGatewayThatFreezesWhileARequestWaitsIsLeftPromptly` in client.

**Cost.** While a gateway is alive and answers none of a client's requests, that client asks it and one other for `/healthz` up to twice a second. Its requests share those probes, as before.

**Review.** An independent review found a new bug. With six times as many probes, a slow request met a late one on nearly every attempt, and hopped between starved gateways until `RetryFor` ran out.
On a simulated clock, with requests of 10 s and half of all probes late, 86 of 200 failed, and none before the fix. Now a request that has left two gateways asks every three seconds again, and 1 of 200 failed.
They still take longer than before the fix, 23 s against 16 s, and a third gateway that freezes under one request may keep it for 4.5 s. `TestASlowRequestStopsHoppingBetweenStarvedGateways` shows it.
A client with one gateway sent no probe, and 500 waiting requests sent under eight a second between them. While gateways and meta nodes were paused at random for 45 s, four producers kept their order,
their followers saw each byte once, and a streamed put went through.

Two tests that cut every other connection, `TestLostAnswersApplyNothingTwice` and `TestAppendAllKeepsOrderThroughLostAnswers`, failed with "the gateway stalled" under the race detector at a load average of 600.
One probe whose connection broke was enough for the verdict, so a slow request was ended at every other check, and the fix had made the checks more frequent. A probe that fails early is now repeated
for the rest of its second: `TestOneBrokenProbeDoesNotMakeAGatewayFrozen`. A request that waits at a gateway which refuses new connections thus leaves after 1.5 s, where it left after 0.5 s.
