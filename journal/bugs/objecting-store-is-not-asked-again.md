# A leader that had once failed to reach an objecting store never asked it again

**Found by** a failed run of `TestStoppingAStoreWithAWrongFolderLetsTheClusterGoOn`.

**How it showed.** After an unrelated change of timing, `TestStoppingAStoreWithAWrongFolderLetsTheClusterGoOn` failed. A store
came back with a folder that was newer than the metadata. The groups stopped a few times, and then served on.

**Cause.** A meta node passed over a store whose last update had failed and that did not serve. An update fails when the node
loses its lead meanwhile, and a store that objects does not serve. So that node could lead again without hearing the objection.

**Fix.** A store that is up and objects is asked again, whatever became of the last update.

**Tests.** That test, in `metadata/meta`. It showed the bug at one timing only.

**Cost.** None.

**Review.** That test now passes without the fix too. `TestAStoreWhoseUpdateFailedIsAskedAgainIfItObjectsOrIsFull` checks the
choice itself, and fails without it.
