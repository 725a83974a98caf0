# A removed gateway's certificate is still good for HTTPS (open for other clients than Quarry's)

**Found by** an independent review, by reading.

**How it showed.** An independent review found it by reading. Whoever has a removed gateway's identity, and can draw a client's connection to its host name or an alias, passes for the cluster. They get that client's token, and can give it any answer.

**Cause.** Clients check a certificate against the cluster's CA and a name, and nothing else. Certificates do not expire, so that a wrong clock cuts nobody off.

**Fix.** `cluster.json` and `clients.json` list the removed gateways, and `Cluster.TLSConfig` refuses a certificate with such a name. That covers the Go client and every command, also those that send the `authority_token`.
It is a list of the removed and not of the members, so that a client with an older file can still be led to a new gateway by an alias.

**Tests.** `TestClientsRefuseARemovedGatewaysCertificate`.

**Cost.** One more field in both files, which older programs ignore.

**What remains.** The check is the client's, and the thief is the only one that it talks to, so nothing in the cluster can change it. A client needs the new file, which is written only by a removal that is run beside `authority.json`.
curl and S3 tools are given the CA alone, and `TestAClientWithOnlyTheCARefusesARemovedGatewaysCertificate` is expected to fail. Any CA that they take the members' certificates from also signed the thief's, so only new certificates under
a new CA would do. That needs a second CA for HTTPS, and a way to give running gateways new certificates. Neither was written. The runbook says to keep the names away from the thief.
