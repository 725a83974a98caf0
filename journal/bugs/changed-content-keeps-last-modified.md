# An upload of other ranges of its own object kept Last-Modified

**Found by** the review of 0742b95.

**How it showed.** An object that was rearranged with UploadPartCopy kept its time, so readers got 304 and a sliding expiry did not move.

**Cause.** Any upload whose parts all came from the file that it replaced counted as a mere copy.

**Fix.** Each such part notes its offset and its source's size. The time of modification is kept only if the parts are the whole of one version, in order.

**Tests.** `TestAnUploadOfOtherRangesOfItsOwnObjectIsAModification`.

**Cost.** None.

**Review.** Its test fails without the fix, and the reproduction passes. But [the time of a link](rename-sets-last-modified-back.md) had made even a whole copy in order
move S3's `Last-Modified`. Such a copy now keeps the time of the link that it replaces (`TestAWholeCopyOntoItselfInPartsKeepsLastModified`).
