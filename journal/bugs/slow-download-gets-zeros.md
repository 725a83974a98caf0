# A slow download got zeros

- **Found by** an outside test of the fix for [slow downloads](slow-downloads-of-a-live-log-keep-every-staging-slab.md), before its release.
- **It showed:** A download of over 15 s, of a file whose staged bytes lay over 8 MiB apart, had zeros for most of the file, and status 200.
- **Cause:** The query for the new layout had no limit, and so asked for no extents. The fix's test never took that path.
- **Fix:** It asks for them.
- **Test:** `TestASlowReadKeepsItsBytesWithANewLayout`.
