# A follow ended as `deleted` although its name still led to its file

**Found by** the review of 0742b95.

**How it showed.** A file had the names A and B. Renaming A over B ended the follows of B.

**Cause.** A follower goes by the origin of its link, and the new link took that of A.

**Fix.** [The record of how B ended](follow-drops-last-appends.md) names the origin that succeeds it, and the follower goes on with that.

**Tests.** `TestAFollowOutlivesARenameBetweenLinksOfItsFile`.

**Cost.** None.

**Review.** Its test fails without the fix, and the reproduction passes. An origin that has a successor never returns, so a chain of successors ends.
