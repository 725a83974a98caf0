# A Shipper took another writer's bytes for its own

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/command-line.md had it as a limit. Who saw it first is not recorded.

**How it showed.** After an outage of over eight minutes, a line was reported as stored and was not, if another writer had added as many bytes, or a line that ended like it.

**Cause.** `shipment.inspect` concluded from the file's size or content that an unanswered attempt had landed.

**Fix.** Size and content can now only show that an attempt did *not* land. In every other case the data is sent again, with `Repeated`, for which
`quarry append` says "perhaps stored twice" and exits with 7.

**Tests.** `TestAShipperNeverCallsALostAppendStored`. Two cases of `TestAShipperOutlastsItsIdempotencyKeys` were [replaced](../replaced-tests.md).

**Cost.** If an append landed, lost its answer, and no repeat got through for eight minutes, it is now stored twice and named, also by a file's only writer. That was
exactly once before, by a guess. To be exact there, each entry would have to keep a sequence number for each producer ([weighed here](../the-end-of-a-pipe.md)).

**Review.** Its tests fail without the fix, and the reproduction passes. No path is left that concludes from a file that an attempt has landed. [Two wrongly concluded the opposite](shipper-misjudges-a-long-outage.md).
