# A read of a growing log failed with its gateway

**Found by** a tester of the clients, on real processes.

**How it showed.** A gateway paused during `quarry get`, and the log got an append meanwhile. The command ended with "the file changed", though all its bytes were still there.

**Cause.** The Go client's reader resumed only if the ETag was the same.

**Fix.** It also resumes if the file has only had appends, as the follower does. It still ends at its own version's size.

**Tests.** `TestReaderResumesInALogThatGrows`.

**Cost.** None.
