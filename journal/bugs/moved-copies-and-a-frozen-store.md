# A read waited 8 s for a frozen store, though two sound copies were up

**Found by** a script on real processes: two of a slab's stores were drained, and the third was frozen.

**Cause.** The gateway had cached where the copies were. Two stores said at once that they had none, but the slab was looked up again only after the third had timed out. A stripe took 4.7 s in the same way.

**Fix.** A read that has no copy left to ask looks the slab up while it waits, again and again, and starts over as soon as there is a copy that it does not know of. That also covers a copy that repair makes during the wait.

**Tests.** `TestAReadFindsMovedCopiesWhileAStoreIsFrozen`.

**Cost.** While all stores of a slab are slow, a gateway asks for its record up to four times a second.
