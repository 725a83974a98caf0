# A batch misjudged idempotency keys that were used twice

**Found by** the review of 0742b95.

**How it showed.** A used key with another body was applied again, if its name had been given to a file in another shard. And an append got the refusal of an earlier one with the same key in its batch.

**Cause.** A conflict behind a redirect counted as undecided, and went on to a shard without the receipt. All appends of a batch shared the number under which a refusal is remembered.

**Fix.** A conflict decides an append as a success does, and each append has a number of its own.

**Tests.** `test/api/batch_repeat_test.go`.

**Cost.** None.

**Review.** The reproduction passes. Reading the change found nothing.
