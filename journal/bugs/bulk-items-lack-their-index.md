# Bulk items lack their index

**Found by** a review of 2bcc5d75, by reading.

**How it showed.** The items in the answer of the bulk API had no `_index`. Elastic's specification requires it, so a client that is generated from that takes a stored batch for a failure. No such client was run.

**Cause.** The answer had only what the tested shippers read.

**Fix.** Each item names the index `quarry`. Elasticsearch too answers with another name than the request's, for an alias or a data stream.

**Test.** `TestEachProtocolStoresItsGoodRecordsAndReportsTheOthers`.
