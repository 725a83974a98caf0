# A head that was cut within its first three bytes was dated by its rest

**Found by** a tester, by reading.

**How it showed.** A test sent one byte of a `DELETE`, and the rest 12 s later. The request counted as having come with the rest, so if it had been given up, it could have undone a write made in between.

**Cause.** The server waited for four bytes before it dated a request, to skip empty lines after a `POST`.

**Fix.** It skips those byte by byte, and dates the request by the first that is its own.

**Tests.** `TestAHeadIsDatedByItsFirstByte`.

**Cost.** None.
