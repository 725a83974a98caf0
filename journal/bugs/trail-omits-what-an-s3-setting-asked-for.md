# The trail could not tell lifting S3's public access block from setting it

**Found by** an outside test of keys and the audit trail.

**How it showed.** Both left the same line. With some hundred rules, a line's `detail` was cut before the rule that had changed.

**Cause.** Of S3's settings only the lifecycle was described.

**Fix.** All are. Of a long list of rules the line has those that come and go, and an expiry has its anchor.

**Tests.** `TestTheTrailTellsWhatHappened`.

**Cost.** None.
