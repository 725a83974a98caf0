# Anyone could fill a gateway's log

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** Each failed TLS handshake logged a line.

**Cause.** Nothing bounded them.

**Fix.** A port logs at most one short line in ten seconds, with the number that it has left out.

**Tests.** `TestFailedHandshakesDoNotFillTheLog`.

**Cost.** Not every client that fails is named.
