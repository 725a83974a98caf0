# A removed gateway's certificate was still good for HTTPS

**Found by** an independent review, by reading.

**How it showed.** Whoever has a removed gateway's identity, and can draw a client's connection to its host name or an alias, passed for the cluster. They got that client's token, and could give it any answer.

**Cause.** Clients check a certificate against the cluster's CA and a name, and nothing else. Certificates do not expire, so that a wrong clock cuts nobody off.

**Fix.** `cluster.json` and `clients.json` list the removed gateways, and `Cluster.TLSConfig` refuses a certificate with such a name. That covers the Go client and every command.

For all other clients the list is in the CA's certificate. A removal signs that anew, with the same key, and with a name constraint that excludes `NAME.gateway.quarry.internal` for each removed gateway (`config/public_ca.go`).
A gateway has that name in a second certificate, which it shows to clients. The constraint also excludes the name that all nodes' own certificates have, as a gateway's names its host too.
No running gateway needs a new certificate, and a client that still has the old CA goes on working. Both lists name the removed and not the members, so a new gateway needs no new file.

**What failed on paper.**

- A constraint on the one certificate that gateways had. It differs from the others only by its subject and by a URI without a host. Go ignores constraints on subjects, and under any other it refuses such a URI, also a member's.
- A CA for each gateway, signed by the cluster's. The cluster's allows no intermediate.
- A new CA at each removal. Every client would fail until it had the new file, and every gateway would need a new certificate.

**Tests.** `TestClientsRefuseARemovedGatewaysCertificate`, `TestAClientWithOnlyTheCARefusesARemovedGatewaysCertificate`, `launch/public_ca_test.go`, and on real processes `TestOpenSSLRefusesARemovedGatewayWithTheNewCA`.
By hand, curl, wget, aws, s3cmd, rclone, Node 20 and ffmpeg each took the member, and refused both of the thief's certificates, though he sent the first CA along.

**Cost.** Two more files in a gateway's identity, and a field in `authority.json`, which is set [only from version 10 on](added-gateway-bars-the-way-back.md). The CA excludes nobody while a gateway that was added before that is a member. A removal then names those to replace.

**What remains** is the known issue `older-files-trust-a-removed-gateway`, with `TestAClientWithOlderFilesRefusesARemovedGatewaysCertificate`. A client whose files predate the removal, and that reaches only the thief,
holds and receives just what it did before the removal. Only its clock could tell the two apart, through certificates that expire, and the CA's key would have to be online to renew those.
Java 17 ignores the constraints of a CA that it trusts, so to it the new CA is the old one.
