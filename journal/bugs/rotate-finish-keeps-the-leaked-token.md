# `key rotate --finish` could end the new token and keep the old one

**Found by** the review of 0742b95.

**How it showed.** After `rotate --keep-old`, `--finish` was run with a `cluster.json` that had been made anew. It reported that the old secrets had ended, and the leaked token was the only valid one.

**Cause.** A gateway kept whichever version it was given, and a new `cluster.json` got the oldest.

**Fix.** Only the newest version can be kept, and never the founding one, so `--finish` without a rotation is refused too. A file that is made anew, or whose version has ended, gets the newest.
As an older version can no longer clear the list, a ninth version takes the place of one in the middle, where it used to be refused.

**Tests.** `TestFinishingARotationEndsTheOldTokenAfterClusterJSONWasMadeAnew`, `TestOnlyTheNewestVersionCanBeKept`.

**Cost.** `?finish` answers 400 where it used to take a rotation back. To take one back, rotate again.
