# Hung-up appends on two kept connections swap

**Found by** an outside test of [the order between kept and new connections](kept-connection-passes-a-hung-up-write.md). It is older than that fix.

**How it showed.** A client sent an append on each of two used connections, and closed each at once. Across a pause of 50 ms, 13 of 20 pairs swapped.

**Cause.** An append on a kept connection looks only at the first writes of other connections.

**Open.** No fix was tried. Each such append could ask the kernel whether its client has left, and then take its turn as a put does.

**Test.** `TestHungUpAppendsOnTwoKeptConnectionsKeepTheirOrder`, which is expected to fail.
