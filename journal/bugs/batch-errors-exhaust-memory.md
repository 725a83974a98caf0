# The errors of a batch could exhaust a gateway's memory

**Found by** the review of 0742b95.

**How it showed.** An independent review sent gzipped batches of 8 KB whose 1,024 appends each had a long, bad `Quarry-TTL`, and
read no answer. 81 of them took a gateway past 2 GiB.

**Cause.** A result is charged 512 bytes, but its message quoted the whole header, in 20 KB.

**Fix.** Messages are bounded where they are made into answers, whatever they quote: 160 bytes for a result of a batch, and 4 KiB
for any error of either API. `problem.Shorten` counts the bytes as JSON escapes them. The errors that a batch holds while its
other appends commit quote at most 80 characters, and `batch_memory` now also counts the decoded copies of a batch's names and
headers.

**Tests.** `TestRefusalsQuoteLittleOfALongRequest` in test/attacks.

**Cost.** A long message ends in `...`. Statuses and codes are unchanged.

**Review.** The reproduction passes. A reading of the fix found nothing to mend.
