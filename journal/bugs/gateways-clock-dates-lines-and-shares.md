# Gateways clock dates lines and shares

**Found by** an outside test with a shifted clock.

**How it showed.** Through a gateway whose clock was a day ahead, a URL shared for two seconds lasted a day, and a record without a time went into tomorrow's file. One that was hours behind refused all S3 requests.

**Cause.** Those took the gateway's own clock, or the later of it and the shards' time, which is safe only for ending access. So did an upload's start, and the removal of expired keys from a full roster.

**Fix.** They go by `ClusterTime`: the gateway's clock, held within the bounds that the shards' answers give. S3 takes a signature that is near either time. Access still ends by the later one, as a suspended gateway's count of the shards' time lags until its next answer.

**Test.** `TestAGatewaysWrongClockDatesNothing`, `TestAFastClockLengthensNoSharedURL`, `TestExpiredKeysMakeRoomAndOthersDoNot`. Ingest was checked only by the outside case, and S3's signatures by none.
