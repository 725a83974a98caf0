# After a pause of its virtual machine, a gateway let a revoked key delete and read

**Found by** an outside test of gateways' clocks.

**How it showed.** Twenty seconds after the revocation, a delete got 204 and a read 200.

**Cause.** The ten seconds for which a gateway trusts its keys were measured by its own clock alone.

**Fix.** They are also measured by the last time that a shard has told. A write's deadline is no later than the end of that trust or of its key, so the shard refuses it, and the gateway asks the root group. A lookup's answer has the shard's time, and the key is checked again behind it. That also stops a command which waits for a stopped shard.

**Tests.** `TestASuspensionLetsNoEndedKeyIn`.

**Cost.** Nine bytes and one check of the key for each lookup. A write that waits for over nine seconds takes one more commit.
