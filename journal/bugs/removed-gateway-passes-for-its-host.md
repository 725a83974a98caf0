# A removed gateway's certificate is still good for HTTPS (open)

**How it showed.** An independent review found it by reading. Whoever has a removed gateway's identity, and can draw a client's connection to its host name or an alias, passes for the cluster. They get that client's token, and can give it any answer.

**Cause.** Clients check a certificate against the cluster's CA and a name, and nothing else. Certificates do not expire, so that a wrong clock cuts nobody off.

**Why it is open.** No code was written. The check is the client's, and the thief is the only one that it talks to, so nothing in the cluster can change it. curl and S3 tools would need a new `ca.pem` or a list of revoked
certificates, handed out after each removal. A second CA for HTTPS that can be replaced, with a way to give running gateways new certificates, would do it, and is a feature of its own. A list of removed gateways in `clients.json` would help Quarry's own client alone.
Until then the runbook says to keep the names away from the thief.

**Tests.** `TestClientsRefuseARemovedGatewaysCertificate`, expected to fail.
