# Long hung up appends swap

**Found by** an outside test of the fixes to the order of requests. It is older than those.

**How it showed.** Of 200 appends of 300 KB, each sent whole on a connection that was then closed, 7 to 14 were stored out of order. With 30 KB none was. Puts had the same fault.

**Cause.** The close lies behind a body that exceeds the receive window, so neither of two neighbours is known to have left. The later one gave the earlier a quarter of a second,
counted from its own arrival. That ran out while the earlier one still waited for its turn, or for the gateway to read it.

**Fix.** For a body of over 16 KiB, or of unknown length, the time counts from when its write has begun. It goes on while the gateway has unread bytes of its first 8 MiB (`closeShowsBy`).
That alone would let slow uploads to one name begin only four a second. So once a write has waited in vain, those behind it count as before (`outwaited`).

**Cost.** Awaited long writes of one client to one name, each on a new connection, can begin about half a second late where it was a quarter, and later on a gateway that lags.

**Tests.** `TestLongAppendsKeepTheirOrderIfTheirClientHangsUp` and `TestLongWritesKeepTheirOrderThoughTheirClosesAreHidden`. Against too much waiting: `TestTheWaitsForSlowLongBodiesDoNotAddUp`.
