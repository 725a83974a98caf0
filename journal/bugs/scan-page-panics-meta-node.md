# Two scan requests made a meta node panic

**Found by** the review of 0742b95.

**How it showed.** The second page of a scan named another file, which had just expired.

**Cause.** Such a query has no answer until a later time is committed, and `Server.scan` read the missing answer.

**Fix.** The scan's view is closed, and the caller is told that the scan is lost.

**Tests.** `TestAScanThatChangesItsFileEndsNoNode`.

**Cost.** None.
