# A removed node's certificate stopped all large reads and writes

**Found by** the review of 0742b95.

**How it showed.** It sent bulk calls to each store and read the refusals slowly. GETs and PUTs of 4 MiB then got 503.

**Cause.** A call kept one of the server's 256 bulk turns while its reply waited for the peer.

**Fix.** A call holds a shared turn only while its handler runs. While it waits for the peer it holds one of that peer's own. Stores and removed nodes are
*restricted* (rpc/peers.go): they have eight turns of their own, and take no shared one. A connection is closed within half a second of its peer's removal.

**Tests.** `TestARemovedNodeCannotHoldUpBulkCalls`, `TestAConnectionEndsWithTheRightsThatItWasOpenedWith`.

**Cost.** One more semaphore for each bulk call. One store reads at most eight blocks at a time from another. The bound on replies that wait for slow
gateways is now for each gateway, and no longer for all together. Calls that a node has under way at its removal fail.
