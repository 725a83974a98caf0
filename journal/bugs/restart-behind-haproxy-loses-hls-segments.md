# A planned restart behind haproxy lost HLS segments

- **Found by** an outside test of recordings.
- **It showed:** Each SIGTERM of a gateway cost one or two segments, and ffmpeg exited with 0.
- **Cause:** The gateway closed its ports at once. haproxy needs two failed checks, and dropped ffmpeg's connections meanwhile.
- **Fix:** A gateway whose `/readyz` was asked in the last 15 s fails that, and serves on for three seconds. `on-marked-down shutdown-sessions` was left out of haproxy.cfg, as it would end every stream in an outage of the metadata.
- **Cost:** Such a gateway stops three seconds later.
- **Test:** `TestAStoppingGatewaySaysSoBeforeItClosesItsPorts`.
