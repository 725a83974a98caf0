# A store without a free byte never deleted again after the meta nodes restarted

**Found by** the review of 0742b95.

**How it showed.** Another program filled a disk, and the meta nodes restarted. The store refused every order to delete or
seal from then on.

**Cause.** The store could not save its witness file, and answered only with that error. So no leader learnt its point, or
could bring it into the new timeline.

**Fix.** It answers with its points, and says that they are unsaved. Leaders bring it into their timelines, do not count it
among the few witnesses that they choose, and tell it again each second until it has saved them.

**Tests.** `TestAStoreWithoutAFreeByteStillDeletesAfterTheMetaNodesRestart` in `maintenance/reclaim`.

**Cost.** Protocol: the field `Points.unsaved`.

**Review.** By reading, the defence against old metadata is no weaker. The store's file holds what it held before the fix. A
change of timeline still needs a leader that has checked the store's point, and an objection still suspends the store. An unsaved
answer takes none of the three places of those who can save. `TestAStoreWhoseUpdateFailedIsAskedAgainIfItObjectsOrIsFull`
checks that such a store is told again.
