# Renewed certificate misses the first burst

**Found by** an outside test of S3 and keys.

**How it showed.** Of six connections that came together, 2.5 s after a renewal, some got the old certificate.

**Cause.** The files are read within a handshake, and the other handshakes did not wait for that.

**Fix.** They wait, for a second at most, so that files which hang do not stop the gateway.

**Test.** `TestAllOfTheFirstHandshakesGetARenewedCertificate`.
