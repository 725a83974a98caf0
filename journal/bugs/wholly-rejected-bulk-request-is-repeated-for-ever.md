# Shippers repeated a wholly rejected bulk request for ever

- **Found by** a reading of Logstash's and Filebeat's rules for retries.
- **It showed:** Such a request got 400, which both repeat without end.
- **Cause:** The rule for all protocols was applied to one that has a status for each item.
- **Fix:** The bulk API answers 200 with each item's error, as Elasticsearch does.
- **Test:** `TestAWhollyRejectedBulkRequestHasAnErrorForEachItem`.
