# An empty `--if-match` replaced the file without any condition

**How it showed.** `quarry put LOCAL NAME --if-match "$etag"`, with the variable empty, replaced another writer's content and exited with 0.

**Cause.** An empty value was taken for a flag that was left out. So were an empty `--ttl`, `--expires-at`, `--unstored` and `--cluster`.

**Fix.** One check for all verbs refuses an empty value for any flag whose default is empty, with exit code 2.

**Tests.** `TestScripts/mistakes`.

**Cost.** Scripts that passed an empty value on purpose must leave the flag out.
