# Of two one-off uploads the older stayed, if its head came late

**Found by** a tester of [the fix that places such an upload by its head](one-off-put-is-backdated-to-its-connection.md), which had caused it, on real processes.

**How it showed.** Two puts came as ffmpeg sends them. The first connection's head came 50 ms after the second's. The second put got 503, and the older content stayed.

**Cause.** The gateway noted the first upload's place only if its handler had set a status of 2xx. The real handler sets none, and leaves the 200 to the server. The test's handler did set one.

**Fix.** No status counts as 200.

**Tests.** `TestAOneOffUploadIsPlacedByItsHeadAndDropsNoneThatWaitedForIt/no_status`.

**Cost.** None.
