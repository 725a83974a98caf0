# An empty `--if-match` replaced the file without any condition

**Found by** the review of 0742b95.

**How it showed.** `quarry put LOCAL NAME --if-match "$etag"`, with the variable empty, replaced another writer's content and exited with 0.

**Cause.** An empty value was taken for a flag that was left out. So were an empty `--ttl`, `--expires-at`, `--unstored` and `--cluster`.

**Fix.** One check for all verbs refuses an empty value for any flag whose default is empty, with exit code 2.

**Tests.** `TestScripts/mistakes`.

**Cost.** Scripts that passed an empty value on purpose must leave the flag out.

**The same in the APIs.** An empty or malformed `If-None-Match` named no file, so it always held. The HTTP API also ignored a misspelt `If-` or `Quarry-` header,
and any condition on a request that was not about a file. S3 ignored a copy's condition whose time was malformed. On a write, each now gets 400
(`TestAMalformedConditionIsNotTakenForNone` in test/api and test/s3). A read still takes a malformed time or `If-None-Match` for none, as HTTP demands.

**Review.** Its test fails without the fix, and the reproduction passes. Empty values for flags that have a default, such as `--anchor` and a rule's `--ttl`, and for `--bucket`, are refused by their own parsers.
