# A read that could not finish ended with an error that was `io.EOF`

**Found by** a tester of the clients, on real processes.

**How it showed.** The gateways died behind a TCP forwarder during a read. The Go client's error matched `errors.Is(err, io.EOF)`, so a loop that tests that took 4 MiB of 64 for the whole file. `io.Copy` was not misled.

**Cause.** Go's transport returns a bare `io.EOF` for a connection that closes without an answer, and the client wrapped it.

**Fix.** Every attempt turns it into `io.ErrUnexpectedEOF`. That covers readers, followers and `ReadDir`.

**Tests.** `TestAReadThatCannotFinishDoesNotEndWithEOF`.

**Cost.** None.
