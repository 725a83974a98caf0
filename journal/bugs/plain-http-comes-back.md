# New gateways served plain HTTP after the cluster had moved to HTTPS

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** By reading, and then in a test: `quarry node add gateway` made a plain gateway although all plain ones had been removed.

**Cause.** Any gateway that ever had `--insecure-http` decided for all later ones.

**Fix.** A new gateway is plain only if the latest one off loopback was, and no present one has HTTPS.

**Tests.** `TestGatewaysStayWithHTTPSOnceTheClusterHasMovedToIt`.

**Cost.** None.
