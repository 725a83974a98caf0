# Over plain HTTP, a removed gateway's answer was believed

- **Found by** a tester of the operator's commands, by reading.
- **It showed** with an old `authority.json`: whoever answered at a removed gateway's address chose the tokens in the new `clients.json`, though `cluster.json` or another gateway knew of the removal.
- **Cause:** an answer's author was known only by its certificate.
- **Fix:** without one, it is the gateway to which the authority has given that address. One that a file calls removed is not asked.
- **Cost:** none. Whoever can answer at a member's address is still believed, which only HTTPS prevents.
- **Test:** `TestARemovedGatewayIsNotBelievedOverPlainHTTP`.
