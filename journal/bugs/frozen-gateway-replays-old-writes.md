# A gateway that was frozen for 15 minutes carried out old requests again

**Found by** the review of 0742b95. Part of it was known before, as a limit in docs/command-line.md.

**How it showed.** A client timed out at a frozen gateway, repeated its PUT, DELETE or append elsewhere under the same key, and went on writing.
The gateway woke after the receipts were gone, and committed the first attempts as new. Newer content was replaced or deleted, and the append landed twice.

**Cause.** Nothing bounded the age of a request at its commit.

**Fix.** Every request has a term, and the shard or the root group refuses a command after its end (`catalog/late.go`, `meta/term.go`). So it
does not matter where the gateway stood still.

- The term starts when the request reached the gateway's machine. The kernel tells how long bytes lay in a socket, also one in the listener's backlog (`tcp/arrival.go`).
- A request with a key may be a repeat from the very end of the ten minutes, and a receipt lasts at least twelve. So its term is 115 s. One without
  a key needs protection only from the gateway's own retries, and has ten minutes.
- The end is given on the shard's clock, which the gateway hears with each renewal of a lease. No wall clock of a gateway or a client counts. The gateway uses
  the last reading from before the request, so it also works if the monotonic clock stood still with a paused virtual machine.
- A link or a rename is judged again at its deciding commit.
- A connection is closed after a request that lay unread for ten minutes, because those pipelined behind it would pass for new.

**Tests.** `TestARequestThatOutlivesItsReceiptIsRefused`, `TestAGatewayThatFreezesInMidRequestCommitsNothingLate`, `TestARequestIsDatedByWhenItWasSent`.

**Cost.** After a pause of over 115 s the waiting requests with a key get 503, and after ten minutes all do. Shorter pauses refuse nothing. If most of a shard's
clocks jump forward by minutes, each gateway has its writes there refused once. A change has 30 more bytes in the log, a body needs a timer, and a read from a
connection that was idle needs up to two more system calls. The protocol and the disk format have new fields.

**What remains.** A request that a proxy or the network holds back whole for over ten minutes is a new request to every server: it has no date but the
client's, and a client's clock may be wrong by any amount. The same goes for bytes that the kernel dates late: it knows only when a socket's last
bytes came. On other systems than Linux it does not tell at all, so there only a pause after the first read is covered.

**Review.** The reproduction passes. So did trials after 40 idle minutes, after a freeze of nine, with any one clock of three five hours wrong, and with a gateway
whose clocks stood still for 16 minutes (`TestARequestIsLateThoughItsGatewaysClocksStoodStill`). After such a pause of over 115 s, new writes get 503 until the gateway has heard the shard again.

The fix had caused one bug. S3's copy of an object onto itself reads all of it for a new checksum, and if that took 115 s, it always got 503. The term is now renewed
meanwhile, as for a body (`TestALongPreparationIsNotTooLate`).
