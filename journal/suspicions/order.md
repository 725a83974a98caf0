# Suspicions about the order of requests

| suspicion | outcome |
|---|---|
| Whole appends whose client has left land seconds late, or never | One cause is [fixed](../bugs/hung-up-appends-queue-until-they-are-dropped.md). It is not proven to explain the earlier runs. On four cores that served an eighth of the load, 31 of 290 were still missing, all sent within 9 s before a gateway was killed. A shorter run of that seed, alone on those cores, missed none |
| A restart drops a minute's queue of such appends, the queue costs their key 429s, or their idempotency keys grow too old | The queue no longer forms. 5,000 with keys were stored across a pause of 3 s. An orderly stop did drop some, which is [fixed](../bugs/stop-drops-hung-up-writes.md) |
| A slow ingest holds up hung-up writes to other names, or persistent ffmpeg | [Fixed](../bugs/slow-ingest-ages-out-puts-to-other-names.md). Four persistent recordings of 12 s beside a stalled ingest were whole 1.4 s after their end |
| A pipeline that is recognized late is passed | [Fixed](../bugs/late-pipeline-is-passed.md) behind a put. [Fixed](../bugs/write-on-an-answered-connection-is-passed.md) behind an append, and on an idle connection |
| Given-up writes undo later ones behind a starved nginx or a paused haproxy | Did not show with the supplied files, without TLS, before one gateway. Each proxy was paused for 3.5 s, and run only in bursts of 3 ms: none of 800 files went back, after 3,356 given-up puts. `mode http` before two gateways was not tried again. A request that a proxy holds back whole reaches the gateway just as a new one would |
| An ffmpeg stream once met a reset | Did not show in 12 streams at once on three busy cores, nor in the runs of `test/ffmpeg`. Nor did it in 16 recordings whose source stood still for 1 or 130 s. After 330 s the gateway had closed the idle connections of the four persistent ones among eight more, and ffmpeg sent its segment again. All 24 were whole. The cause of the one sighting stays unknown |
| `TestPutsOverHTTPSOutliveTheirSenders` once lost an unacknowledged put | Did not show in 31 runs on three busy cores |
| An ingest's records lose their order if two of its names are links to one file | Showed. [Open](../bugs/ingest-regroups-records-of-two-links.md), with a test |
| Tests of order were loosened after they had failed | [Put back, marked or replaced](../replaced-tests.md#tests-of-order-put-back-or-replaced). `TestALongPipelinedUploadKeepsItsTail` fails after 20 s without a new file, but has no limit on its whole sending |
| The tests of the fixes from 91f00e5d to 9b90aba5 might pass without them | Each of their new tests of a fix failed with that fix taken out, or with a planted fault. One planted fault went unnoticed: a convoy that repeats none of its appends after a failure (`commitTogether`). Pausing the shard later, or the stores, did not show it either |
