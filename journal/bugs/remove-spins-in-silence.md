# `quarry node remove` repeated a refused request for ever

**Found by** the review of 0742b95.

**How it showed.** With too few other stores up, it printed nothing and flooded the root group.

**Cause.** Every refusal was taken for a shard that counts again.

**Fix.** It goes round again while the node is draining, which it shows. Three refusals of a drained node, a second apart, end it with the reason and exit code 4. A node that an earlier run has removed meanwhile counts as removed.

**Tests.** `TestARemovalThatIsRefusedEndsOrSaysWhy`.

**Cost.** None.

**Review.** Its tests fail without the fix, and the reproduction passes. Reading the fix found nothing.
