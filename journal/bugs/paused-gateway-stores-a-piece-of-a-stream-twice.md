# Paused gateway stores a piece of a stream twice

**Found by** an outside test that recorded requests through a pause of 16 minutes.

**How it showed.** A piece of a stream committed, but the gateway missed the answer, and was then paused until the receipt had gone. It stored the piece again, and answered 200.

**Cause.** The gateway checked its patience only after an attempt, and gave each attempt a new term.

**Fix.** An attempt's term begins five minutes after the first attempt at the latest, so the shard refuses it before the receipt can be gone. The shards' time counts too, for a suspended machine.

**Test.** `TestAPieceIsNotRepeatedOnceItsReceiptMayHaveGone`. The outside case hits the moment in about one run of three.
