# Scrub trusts cached pages

**Found by** a review of 2bcc5d75, by reading.

**How it showed.** In a test whose file has sound pages in memory and rot beneath them, the verification passed. A copy that is read often could so rot unnoticed until a restart.

**Cause.** The scrub read through the page cache.

**Fix.** It asks the kernel to drop the copy's pages first. So the next read of a hot copy may go to the disk, once in each round. No test has a real device.

**Test.** `TestVerifyFindsRotBeneathCachedPages`.
