# A long piped put failed if it picked a frozen gateway

- **Found by** an outside test of the command line.
- **It showed:** `quarry put -` of over 16 MiB exited with 7 half of the time.
- **Cause:** A stream was never repeated once it had had a connection, though its start was still in memory.
- **Fix:** It is repeated until an attempt has read beyond that start, and its gateway is first asked whether it is ready. A TLS handshake now has a timeout too.
- **Test:** `TestALongStreamIsRepeatedWhileItsStartSuffices` and `TestALongStreamGoesToAGatewayThatIsReady`.
