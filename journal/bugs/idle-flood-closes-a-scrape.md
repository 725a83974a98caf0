# A flood of idle connections could close a scrape of the metrics

**Found by** a failed run of `TestStrangersCannotUseUpANodesFileDescriptors`.

**How it showed.** `TestStrangersCannotUseUpANodesFileDescriptors` failed twice on a starved machine: a store's `/metrics` ended without an answer. Held to two busy cores, it failed 12 of 15 runs.

**Cause.** A node that serves only its metrics keeps 256 connections, and closes the oldest idle one for each new one. A flood replaces them all in a few hundredths of a
second, so a client that was slow between connecting and sending lost its connection. So could a slow scrape, as a request without a key counts as idle.

**Fix.** On those nodes the kernel hands over a connection only once it has sent something, or after some seconds. A scrape counts in a group of its own once its head has been read.
With both, 15 of 15 runs on two busy cores passed. Keeping served connections in a group of their own, and pacing the accepts, did not help and were left out.

**Tests.** The one above, and `TestAFloodOfIdleConnectionsDoesNotCloseARequestThatIsSetApart`.

**Cost.** None.

**Review.** The scrapes of all addresses shared that group, so a stranger who asked for `/metrics` on many connections closed another address's scrape,
which it could not do before. Each address now has its own (`TestRequestsThatAreSetApartDoNotCloseThoseOfAnotherAddress`).
