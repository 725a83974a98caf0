# A client that was suspended in the middle of a body gave up its write

**Found by** a tester, by reading.

**How it showed.** A gateway answers 400 to a body that has stood still for two minutes. The Go client took that for final. By reading, `quarry append --split` then reported those lines as refused, and went on.

**Cause.** Nothing told that 400 from the one for a malformed request.

**Fix.** That 400 has `Retry-After`, and the Go client repeats a request that gets it, unless its body cannot be read again. The status and the code are as before.

**Tests.** `TestABodyThatStoodStillIsToldFromABadOne`, `TestOnlyAStalledBodyIsABadRequestThatMayBeRepeated` and `TestAWriteWhoseBodyStoodStillIsRepeated`.

**Cost.** None.
