# A retry was stored twice if one of its two times lay near a whole millisecond

- **Found by** an outside test of ingest's retries.
- **It showed:** A Loki push with the times .123000617 and .456504711 was stored again.
- **Cause:** A time within a microsecond of a whole millisecond did not count at all.
- **Fix:** One fine time is still needed, but any other can be the second.
- **Test:** `one-near-a-millisecond` in `TestEqualBodiesAreNewLinesUnlessTheirTimesRuleOutChance`.
