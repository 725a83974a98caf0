# One short CompleteMultipartUpload could take gigabytes

**Found by** the review of 0742b95.

**How it showed.** An independent review sent a completion of 140 KB, with a long `xmlns` and 10,000 empty elements. The gateway
took 2.8 GiB.

**Cause.** The idempotency key was the decoded document as `fmt` prints it. That repeats the namespace for each element, although
the decoder, and so the charge, has it only once.

**Fix.** The key is a hash of the parts' numbers and bare tags. Relatives are now charged to the key's share of `requests`: the
parts that a completion or a listing of parts has fetched, a listing of buckets, and the goroutines and results of a batch delete.

**Tests.** `TestACompletionInALongNamespaceTakesLittleMemory` in test/attacks.

**Cost.** One key may have about 300 large batch deletes in progress at a gateway; more get `SlowDown`.

**Review.** The reproduction passes. A lifecycle of 300,000 empty rules held 64 MiB, and was charged 29. Its rules are now counted as they are decoded
(`TestADecodedLifecycleStaysWithinItsCharge`).
