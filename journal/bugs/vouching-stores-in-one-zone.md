# A starting node could ask most of its five stores in one zone

- **Found by** a reading of the code.
- **It showed** only in a test: a node that misses some meta nodes needs the word of most of five stores, and all five could stand in one zone. Until that zone was known to be down, such a node would serve nothing.
- **Cause:** The five were taken from each rack in turn, whatever their zones.
- **Fix:** With three zones or more, they are also taken from each zone in turn.
- **Test:** `TestMostOfTheStoresThatVouchAnswerWithoutAnyOneZone`.
- **Cost:** One more sort of the stores for each such poll.
