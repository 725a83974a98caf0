# Removing a gateway stopped clients.json from following cluster.json

**Found by** an outside test of [the fix that lets it follow](clients-json-keeps-a-url-that-nobody-put-there.md).

**How it showed.** In a cluster with HTTPS, the operator put a balancer's URL into `cluster.json` alone, and later removed a gateway. From then on `clients.json` kept that URL, whatever `cluster.json` said.

**Cause.** The digest of the inherited gateways covers the CA. It was taken before the removal renewed the CA, so the next rewrite took the file for edited.

**Fix.** The digest is taken again after the renewal.

**Test.** `TestClientsStillFollowTheOperatorsAddressesAfterTheCAIsRenewed`.

**Cost.** None.
