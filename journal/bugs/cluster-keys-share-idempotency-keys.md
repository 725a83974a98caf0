# The keys of cluster.json shared their idempotency keys

**Found by** the review of 0742b95.

**How it showed.** Two programs, with `token` and `admin_token`, appended the same bytes under the same idempotency key. Both got 200, and one append was stored.

**Cause.** All three keys had the empty namespace, so that a request could be repeated across a rotation.

**Fix.** Each goes by its name, which a rotation keeps too. The root group's receipts use the same namespace.

**Tests.** `test/api/cluster_keys_repeat_test.go`. One older test was [replaced](../replaced-tests.md).

**Cost.** A request must be repeated with the same key of cluster.json.

**Review.** The reproduction passes, and the root group's receipts do use the same namespace. Nothing was found.
