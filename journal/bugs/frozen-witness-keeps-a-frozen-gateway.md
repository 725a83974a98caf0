# With two gateways frozen, the Go client was slow to leave either

**Found by** a tester, by reading.

**How it showed.** A request stayed with a frozen gateway for longer than the documented 1.5 s, although a sound one was there.

**Cause.** A gateway counts as frozen only if another answers meanwhile. One other was asked, at random. If that was frozen too, the check showed nothing, and the next took another 1.5 s.

**Fix.** While none answers, a further gateway is asked every 200 ms, so five within the check's second (`balance/gateway.go`).

**Tests.** `TestAGatewayIsFoundFrozenThoughOthersAreToo`.

**Cost.** Up to four more probes in a check, and only while gateways are silent. A request that moves to another frozen gateway still spends 1.5 s there too.
