# Clients that read no answers delayed a gateway's stop

**Found by** the review of 0742b95.

**How it showed.** With 80 connections that pipelined PUTs and read nothing, a server took 23 s to stop.

**Cause.** Connections were closed one after the other, and each close waited for its client to take the answers that were held back.

**Fix.** Idle connections are closed side by side. When the grace is over, the bare sockets are closed first, so nothing waits.

**Tests.** `TestClientsThatReadNoAnswersDoNotDelayAStop`.

**Cost.** A connection that is still busy after the two seconds loses its held answers.

**Review.** The test fails on the old code. Nothing else was found.
