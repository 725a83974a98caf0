# A kept connection passed a write whose client had hung up

**Found by** trying the mirror image of [write-on-an-answered-connection-is-passed](write-on-an-answered-connection-is-passed.md) on a real cluster.

**How it showed.** A client sent a write on a new connection, closed it, and sent a second to the same name on a kept one. The second went first in 42 of 200 puts and 122 of 200 appends.

**Cause.** The first connection had not been accepted yet, so it had no place in the line. And an append on a kept connection waited for nothing.

**Fix.** A write on a kept connection first waits until the listeners have no backlog (`awaitAccepted`). An append then looks, without a mutex, at the newest connections of its address.
Only if one of them has been closed and may concern it does it take a turn (`followsHangUp`).

**Bounds.** Anybody can fill a backlog, so no write waits for a round of over 256 connections. An append looks back over 32 connections and asks the kernel about four open ones,
since more would feed [the stall of new connections](../the-stall-of-new-connections.md). Beyond these bounds it can still pass.

**Cost.** One system call for each plain port in each write on a kept connection, and a wait while connections are being accepted.

**Test.** `TestAWriteOnAKeptConnectionWaitsForAnEarlierOneWhoseClientHasLeft`.
