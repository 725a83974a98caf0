# The order of unawaited writes has bounds

**Found by** a review of the fixes for [long bodies](long-hung-up-appends-swap.md) and [kept connections](kept-connection-passes-a-hung-up-write.md).

**How it shows.** An append on a kept connection passes a hung-up one if a few idle connections were opened between them.

**Cause.** Each of those fixes bounds its work and its wait, so that clients which wait are not held up. The guarantee has no such bounds.

**Open.** No fix was tried. A write that is still on its client's machine cannot be told from one that was sent later.

**Test.** `TestAKeptAppendWaitsForAHungUpOneBeyondManyOpenConnections`, which is expected to fail.
