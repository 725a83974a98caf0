# One silent node made `quarry recover` fail with 503

- **Found by** an outside test of recoveries, as a lead.
- **It showed** whenever a node of any role was frozen. A machine that is gone, and refuses no connection, looks the same.
- **Cause:** the gateway waits two seconds for such a node's report. That counted as a stall of the request, and a stalled request may have been given up, so it must accept no loss.
- **Fix:** the request notes its progress while it waits for the reports. A pause of the gateway still refuses it.
- **Cost:** none.
- **Test:** `TestASilentNodeFailsNoRecoveryButAPausedGatewayDoes`.
