# A repeated CompleteMultipartUpload did not get its first answer

**Found by** the review of 0742b95.

**How it showed.** The same request got 200 without its checksum. One with another access key, or without quotes around the ETags, got `NoSuchUpload`.

**Cause.** The checksum came from the upload, which was gone by then. The idempotency key covered the sender, and the text as it was sent.

**Fix.** The receipt keeps the checksum. The key covers only the upload, the parts' numbers and their bare tags.

**Tests.** `TestARepeatedCompletionGetsItsFirstAnswerFromAnyClient`.

**Cost.** A few bytes in a completion's receipt.

**Review.** The reproduction passes. Reading the change found nothing.
