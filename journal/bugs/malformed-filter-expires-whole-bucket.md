# A lifecycle filter that was not understood became "the whole bucket"

**Found by** the review of 0742b95.

**How it showed.** A rule with `<Filter>tmp/</Filter>`, `<Filter Prefix="tmp/"/>` or a second, empty `<Prefix/>` got 200. Everything that was written afterwards expired.

**Cause.** encoding/xml silently drops attributes, stray text and the children of a string, and keeps the last of a repeated element.

**Fix.** Every XML body is walked once more beside the type that it was decoded into (`checkShape`), and gets 400 `MalformedXML` if any piece found no place.
That covers the keys and conditions of `DeleteObjects` too. A lifecycle action takes only its own settings, so `DaysAfterInitiation` is no expiry.
The HTTP API had the same flaw in JSON: a rule with a repeated setting or a `null` prefix, and a second list of rules, now get 400.

**Tests.** `TestNoPieceOfALifecycleIsDropped`, `TestNoPieceOfADeletionIsDropped` and `TestNoPieceOfARuleInJSONIsDropped` in test/s3.

**Cost.** XML bodies and rules are parsed twice.

**Review.** All four kinds of document were held against the types that they are decoded into, and no piece was found that is still dropped.
The uploads and completions of awscli and s3cmd pass, as do s3cmd's batch deletions and the tests with the AWS and MinIO SDKs. An expiry on a `PATCH` is still ignored, which docs/api.md says and a test requires.
