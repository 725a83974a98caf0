# Unfinished bodies of rules were charged to nothing

**Found by** the review of 0742b95.

**How it showed.** An independent review had the admin of one bucket send nearly 4 MiB of JSON on many connections, and hold back
the last byte. 358 requests took a gateway past 2 GiB.

**Cause.** `readJSON` buffered a body without a claim.

**Fix.** Every JSON body of over 2 KiB is charged to its key's share of `requests` as it arrives, at eight times its length, which
covers buffering and decoding. Without room the request gets 429. Shorter bodies fit into what any request counts for, so the
operator can still make a key on a full gateway. A body over its limit is now refused, where the rest used to be ignored.

**Tests.** `TestUnfinishedBodiesOfRulesAreCharged` in test/attacks.

**Cost.** One key may send about nine bodies of 4 MiB to a gateway at once.

**Review.** The reproduction passes. A reading of the fix found nothing to mend.
