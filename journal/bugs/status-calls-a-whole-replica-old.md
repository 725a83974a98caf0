# For a moment, the status called a whole replica an old copy

**Found by** `TestALaggingReplicaDoesNotMakeAWaitForAStoreAnOldCopy`, once a change elsewhere had shifted its timing.

**How it showed.** A group waited for a store. One status in 160 said that the meta nodes' folders were an old copy, and so gave the wrong advice.

**Cause.** A candidate judges its votes as each comes. If the second was that of a node whose mark was ahead, it recorded that objection until the third had outweighed it.

**Fix.** For a few campaigns after a count without that objection, an incomplete count records none. It still elects nobody.

**Cost.** If that third voter dies, the status changes some seconds later.
