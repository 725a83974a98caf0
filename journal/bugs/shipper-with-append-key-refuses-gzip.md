# A shipper with an append-only key could ship nothing encoded

**Found by** a tester of the clients, on real processes.

**How it showed.** Each append with `WithContentEncoding` got "bad request".

**Cause.** Such a shipper finds the file's end with an empty append. That kept the `Content-Encoding`, in which an empty body is not valid.

**Fix.** It leaves the header out.

**Tests.** `TestAShipperThatMayOnlyAppendShipsEncodedData`.

**Cost.** None.
