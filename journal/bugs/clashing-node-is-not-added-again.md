# `quarry init` did not add a node again whose id had been given out twice

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** By reading, and then in a test: an old `authority.json` gave a store an id that a gateway had. Once the copy had caught up, `quarry init` found nothing to add.

**Cause.** The store counted as removed, and a removed node keeps its place in the plan so that it is not added again.

**Fix.** Such a member is also marked as void, and has no place in the plan.

**Tests.** `TestANodeWhoseIDWasGivenOutTwiceIsAddedAgain`.

**Cost.** One more field in `authority.json`.
