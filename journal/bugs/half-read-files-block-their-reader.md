# Files that were half read could block their own reader

**Found by** reading the mount's code.

**How it showed.** It was not run on a cluster. Each such file holds a stream, a gateway allows one key about 1,400, and it ends a stalled one only after five minutes.

**Cause.** Nothing bounded a mount's streams.

**Fix.** Beyond a thousand, a read asks only for the bytes of its call.

**Cost.** Such a reader makes a request for each call, and gets `ESTALE` if its version is replaced. Several mounts with one key can still fill its share together.

**Tests.** `TestAReaderBeyondTheMountsLimitHoldsNoStream`.
