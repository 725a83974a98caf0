# A request stayed at a frozen gateway for 4.5 s

**How it showed.** Eight writers of one Go client appended while one of two gateways was paused. Most left it after 1.5 s, as promised. In three of four pauses, some took about three seconds more.

**Cause.** After half a second a request asks whether its gateway is frozen. The answer is no if the gateway has answered anything in the last half second, which may have been its last
answer. The request then asked again only after three seconds, the interval that is meant for followers.

**Fix.** Only requests that may rightly get no answer for long wait three seconds. The others ask every half second, and so leave within two seconds of the freeze.

**Tests.** `TestAGatewayThatFreezesWhileARequestWaitsIsLeftPromptly` in client.

**Cost.** While a gateway is alive and answers none of a client's requests, that client asks it and one other for `/healthz` up to twice a second. Its requests share those probes, as before.
