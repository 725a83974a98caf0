# The replacement of the only gateway could fail with "connection refused"

- **Found by** a tester of an upgrade, once.
- **It showed** as that error, though the successor ran. If the old gateway ended earlier, the command waited for ever.
- **Cause:** the command kept the list of gateways with which it had begun, and a removed gateway ends by itself.
- **Fix:** it reads `cluster.json` again once it has added the successor.
- **Cost:** none.
- **Test:** `TestTheOnlyGatewayIsReplacedThoughItEndsMeanwhile`.
