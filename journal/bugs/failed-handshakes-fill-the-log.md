# Anyone could fill a gateway's log

**How it showed.** Each failed TLS handshake logged a line.

**Cause.** Nothing bounded them.

**Fix.** A port logs at most one short line in ten seconds, with the number that it has left out.

**Tests.** `TestFailedHandshakesDoNotFillTheLog`.

**Cost.** Not every client that fails is named.
