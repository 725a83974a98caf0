# One key's searches took a gateway beyond its 1 GiB

**Found by** an outside test of the limits.

**How it showed.** 22 searches of an lz4 file with long lines took 1.35 GiB. The gateway then stayed at 175 MiB.

**Cause.** Only the segments that were scanned ahead were counted. Each search owned about 60 MiB more.

**Fix.** A search claims each use from `search_memory` before it grows: names, probes, a segment, a long line, surroundings, a record, and a round's files and lines. It waits up to five seconds, and then gets 429. Work ahead has `search_ahead_memory`, and never waits.

**Tests.** `TestSearchesKeepToTheirShareOfLittleMemory`.

**Cost.** In 1 GiB one key runs about five searches at once, and a few keys with paused clients can fill the share.
