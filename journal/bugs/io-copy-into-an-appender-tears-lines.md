# `io.Copy` into an `Appender` tore lines if its source had `WriteTo`

- **Found by** an outside test of the Go client.
- **It showed:** Another writer's lines lay inside those of a copy from `bufio` or zstd, and each copy succeeded.
- **Cause:** Such a source calls `Write` with blocks that end anywhere, and each `Write` had a seam of its own.
- **Fix:** The appender keeps one seam. It ties a `Write` to the last only once it has been given text with a newline, so binary records and those without newlines stay independent.
- **Test:** `TestBlocksThatEndWithinALineAreTiedAndBinaryRecordsAreNot`.
