# `quarry truncate` misread its size

**Found by** the review of 0742b95.

**How it showed.** `4.1MB` cut a file to 4,099,999 bytes, and `1,5MB` meant 15 MB.

**Cause.** The size went through a float that was rounded down, and commas were dropped.

**Fix.** The size is parsed as an exact fraction. One that is no whole number of bytes is refused, and so are commas and a bare `K`, `M` or `G`, which truncate(1) reads as binary.

**Tests.** `TestScripts/mistakes`.

**Cost.** `10M` must be written `10MB` or `10MiB`.

**Review.** Its test fails without the fix, and the reproduction passes. Leading zeros, exponents, fractions, hexadecimal and signs were tried: each is exact and decimal, or refused.
