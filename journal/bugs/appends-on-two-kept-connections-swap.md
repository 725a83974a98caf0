# Hung-up appends on two kept connections swapped

**Found by** an outside test of [the order between kept and new connections](kept-connection-passes-a-hung-up-write.md). It is older than that fix.

**How it showed.** A client sent an append on each of two used connections, and closed each at once. On real processes 63 of 150 pairs swapped, and 19 of 40 across a pause of 50 ms.

**Cause.** An append on a kept connection looked only at the first writes of other connections.

**Fix.** It asks the kernel whether its client has left (`isHungUp`). If so, it lets the earlier writes of kept connections go first, as a put does.
That alone left 34 of 150 sets of four out of order, and puts could swap in the same way: a write let the earlier ones in by the age of their connections. It now goes by their arrival.
None of 380 sets then swapped. Such appends share their commits. Without that, 4,000 to one file took 5.2 s, and not 0.4.

**Bounds.** The append looks at 32 kept connections, and only if its close has arrived by then. Appends on 30 connections kept their order, and those on 4,000 did not. See [what remains](unawaited-order-has-bounds.md).

**Cost.** One more system call for each append on a kept connection.

**Tests.** `TestHungUpAppendsOnTwoKeptConnectionsKeepTheirOrder`, `TestHungUpWritesOnThreeKeptConnectionsKeepTheirOrder`.
