# Long hung up appends swap

**Found by** an outside test of the fixes to the order of requests. It is older than those.

**How it showed.** Of 200 appends of 300 KB, each sent whole on a connection that was then closed, 7 to 14 were stored out of order. With 30 KB none was.

**Cause.** By reading: the close lies behind a body that exceeds the receive window, so neither of two neighbours is known to have left. `patienceWith` then gives up on the earlier one while that still waits for its own turn.

**Fix.** None was tried. The wait could count from when the earlier write has begun.

**Test.** `TestLongAppendsKeepTheirOrderIfTheirClientHangsUp`, which is expected to fail.
