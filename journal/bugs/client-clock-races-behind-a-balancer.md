# The client's clock raced behind a balancer

- **Found by** an outside test of the fix for a paused client, before its release.
- **It showed:** With two gateways a minute apart behind one address, `sync` gave a write up after one lost answer.
- **Cause:** Each change to the faster gateway counted as a pause of the client's machine.
- **Fix:** An address's lead falls far only once the faster clock has not been heard for 30 s. If it never fell, a clock that is set would hide the next pause.
- **Test:** `TestGatewaysWithTwoClocksBehindOneAddressAgeNoWrite`.
