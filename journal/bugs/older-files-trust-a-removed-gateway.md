# A client with older files trusts a removed gateway

**Found by** reading [the fix for removed gateways' certificates](removed-gateway-passes-for-its-host.md). It is open.

**How it showed.** A client whose `clients.json` predates a gateway's removal accepts that gateway's certificate.

**Cause.** Certificates do not expire, and a client learns of a removal only from its files.

**Why it is not fixed.** No code was tried.

- **Older files.** A client that reaches only the thief holds and receives just what it did before the removal, when it had to go on with one gateway alone. So it cannot refuse the one and accept the other.
  Only its clock could tell them apart. That takes certificates that expire, which would need the CA's key online, and would still leave the time until they do.
- **The operator's files.** The same holds, since a command must work with one gateway up. [A longer wait for the others](old-authority-lets-a-removed-gateway-back.md) only makes the thief hold them back for longer.
- **Java.** A fix exists, at a price. Java ignores the constraints of a CA that it trusts, so only a CA with a new key shuts the thief out. Every gateway would then need a new certificate at each removal, and every client would fail until it had the new file.

**Test.** `TestAClientWithOlderFilesRefusesARemovedGatewaysCertificate`, which is expected to fail.
