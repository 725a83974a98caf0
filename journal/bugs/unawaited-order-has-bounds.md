# The order of unawaited writes has bounds

**Found by** a review of the fixes for [long bodies](long-hung-up-appends-swap.md) and [kept connections](kept-connection-passes-a-hung-up-write.md).

**How it shows.** An append on a kept connection passes a hung-up one if a few idle connections were opened between them.

**Cause.** Each of those fixes bounds its work and its wait, so that clients which wait are not held up. The guarantee has no such bounds.

**An attempt** had each such append look at all unfinished first writes of its address. The marked test passed. But beside 4,000 connections that had sent one byte,
the median append of a client that waits took 11 ms, and not 2.5 (two runs each). It also took the line's mutex, which feeds [the stall of new connections](../the-stall-of-new-connections.md). That was not kept.

**Open.** No wider look would keep the whole guarantee. A write that is still on its client's machine cannot be told from one that was sent later.

An outside test found one more bound. A hung-up append on a kept connection waits only for the current write of an earlier pipeline, and landed inside it in 10 of 10 files.
`awaitHangUps` could wait for pipelines as a put does. With that, the marked test passed 20 times. It was not kept, as it has had no whole run of the other tests and no check for deadlocks.

**Tests.** `TestAKeptAppendWaitsForAHungUpOneBeyondManyOpenConnections` and `TestAHungUpAppendOnAKeptConnectionWaitsForAWholePipeline`, which are expected to fail.

**Since then** [the order between connections was withdrawn](../no-order-between-connections.md), which ended this.
