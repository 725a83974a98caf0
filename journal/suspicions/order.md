# Suspicions about the order of requests

| suspicion | outcome |
|---|---|
| Whole appends whose client has left land seconds late, or never | One cause is [fixed](../bugs/hung-up-appends-queue-until-they-are-dropped.md). It is not proven to explain the earlier runs. On four cores that served an eighth of the load, 31 of 290 were still missing, all sent within 9 s before a gateway was killed. A shorter run of that seed, alone on those cores, missed none |
| A restart drops a minute's queue of such appends, the queue costs their key 429s, or their idempotency keys grow too old | The queue no longer forms. 5,000 with keys were stored across a pause of 3 s. A restart was not tried |
| A slow ingest holds up hung-up writes to other names, or persistent ffmpeg | [Fixed](../bugs/slow-ingest-ages-out-puts-to-other-names.md). Not tried with ffmpeg |
| A pipeline that is recognized late is passed | [Fixed](../bugs/late-pipeline-is-passed.md) behind a put. [Fixed](../bugs/write-on-an-answered-connection-is-passed.md) behind an append, and on an idle connection |
| Given-up writes undo later ones behind a starved nginx or a paused haproxy | Not tried. A request that a proxy holds back whole reaches the gateway just as a new one would |
| An ffmpeg stream once met a reset | Not searched for again. It did not show in the runs of `test/ffmpeg` |
| `TestPutsOverHTTPSOutliveTheirSenders` once lost an unacknowledged put | Not tried |
| An ingest's records lose their order if two of its names are links to one file | Not tried |
