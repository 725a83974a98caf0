# `quarry up` failed for good after a gateway was removed through the API

**Found by** the review of 0742b95.

**How it showed.** It waited three minutes for a write through the removed gateway, and then stopped the cluster.

**Cause.** `up` needed every gateway of `authority.json`, and never learned of removals.

**Fix.** It passes over a gateway that ends by itself, and then takes the removed nodes out of `authority.json`, `cluster.json` and `clients.json`.

**Tests.** `TestUpBringsAClusterBackWithoutARemovedGateway`.

**Cost.** None.

**Review.** Its tests fail without the fix, and the reproduction passes. Reading the fix found nothing.
