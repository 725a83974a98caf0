# The end of a client's TLS cut its answer short

**Found by** a tester of [the fix for cut TLS records](request-behind-a-cut-record-is-backdated.md), which had made it likelier, on real processes.

**How it showed.** A read with `Connection: close`, whose client closed its half of TLS, ended in a reset after 3.2 of 4 MiB.

**Cause.** The alert was still unread when the gateway closed the socket, so the kernel dropped what it had not sent.

**Fix.** The gateway reads an alert that has come by then.

**Tests.** `TestTheEndOfAClientsTLSDoesNotCutItsAnswer`.

**Cost.** One more system call at the end of an HTTPS connection.
