# Appends whose client hung up queued until they were dropped

**Found by** an outside test of suspected losses, on real processes.

**How it showed.** A client sent 800 appends a second to one file, each on a connection that it closed at once. Of 16,000, 10,278 were stored, the last over a minute late. The rest got a 429 that nobody read.

**Causes.** Each such append waited for the commit of the one before it. And each first polled, at up to 20 ms, until the one before it had read its body, as that connection might have been a pipeline.

**Fix.** An append now lets the next one begin once its body is in and it has a place in a queue (`httpserver/queue.go`). Those that arrive during one commit share the next, by the code that keeps a batch in order (`files/convoy.go`).
Each keeps its own key, conditions and term. Any other write to the name still waits until all before it have ended. If a shared commit fails, its appends are tried one by one, so an outage drops no more of them than before.
The poll is woken by the end of the body, and does not wait for a connection on which only the end of TLS lies unread.

All 16,000 are now stored as they come. So were 5,000 at 700 to 1,000 a second, in order: over HTTP and HTTPS, with 8 and 20,000 bytes, with idempotency keys, and across a pause of the meta node for 3 s.

**What stays at one commit each:** puts and `PATCH`es to one name, S3 appends with metadata, which is compared with the object's first, and the requests of one pipeline.

**Cost.** A channel for each connection. Up to 4 MiB of one client's appends to a name are in memory at once.

**Tests.** `TestAppendsWhoseClientHangsUpDoNotWaitForEachOthersCommits`, `TestABurstOfAppendsWhoseClientHangsUpKeepsItsOrderAmongOtherWrites`, and those of `files/convoy_test.go`.
