# A quota forgot the bytes of a stopped shard

**Found by** an outside test of quotas.

**How it showed.** During an outage, a bucket grew past its quota by what the stopped shards held.

**Cause.** The sum left out every report that was over ten seconds old.

**Fix.** A silent shard counts by its last report. A new leader of the root group [takes that from its log](restarted-root-forgets-a-stopped-shards-usage.md).

**Tests.** `TestAQuotaCountsAStoppedShard`.
