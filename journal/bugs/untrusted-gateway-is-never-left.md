# The Go client stayed with a gateway whose certificate was bad

**Found by** a tester, by reading.

**How it showed.** One of two gateways had an expired certificate. Each request that went there failed for good, and the gateway stayed in use. A client that had picked it for its lone requests got nearly nothing done.

**Cause.** A refused certificate counted as a fault on the client's side, which says nothing of a gateway, and which no repeat can mend.

**Fix.** The gateway is left out like a silent one, and the request, of which nothing was sent, goes to the next at once (`pickAndAttempt`). It fails as before if no gateway is trusted, as with a wrong CA.

**Tests.** `TestAGatewayWithABadCertificateIsLeftOut`. Against waiting for ever: `TestARequestFailsAtOnceIfNoGatewayIsTrusted`.

**Cost.** With a wrong CA, a request tries a handshake with each gateway before it fails. If some gateways are untrusted and the others down, it is repeated as in any outage.
