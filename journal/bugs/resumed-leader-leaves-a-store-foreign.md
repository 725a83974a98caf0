# A leader that resumed from memory left a sound store out of service

- **Found by** the first form of `TestACellThatResumesAfterItsShardsHaveLeftAnswersNothingOld`, which was then allowed to restart such stores.
- **It showed** as a store that was `foreign` until its restart, in a cluster that ran on the right metadata.
- **Cause:** the resumed leader told the store that it lacked its point. The right leader could not overrule that, as the wrong one might reach the same index with other entries, and make the same claim.
- **Fix:** a leader that has the point's very entry, by its stamp, says so, and that ends the dispute. No other history has that entry. It needs version 10.
- **Later:** the test met a point without a stamp. Its wrong leader was of an earlier timeline and term, and so can never pass for one of the point's timeline. Any leader of that which has the point now overrules it.
- **What remains:** within one timeline, a point without a stamp, or one that has left the log, proves nothing. The store then needs its restart, as the status says.
- **Cost:** a field in a message, sent only to such a store.
- **Test:** the one above, which demands health without a restart again.
