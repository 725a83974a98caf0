# Among 3,000 busy files, `tail -F` did not print a new one

- **Found by** an outside test of the command line.
- **It showed:** With a round trip of 600 ms, its line was still missing after 90 s.
- **Cause:** Readers were started only when the feed had no more, which it always had. And a new file queued behind all others for 16 readers.
- **Fix:** Readers are started after each page. There are 64, and a new file passes their queue if one of 16 more is free. A queue for those 16 failed, as the 3,000 were new too.
- **Test:** `TestAFeedThatAlwaysHasMoreHoldsUpNoFile`.
