# A wrongly signed request could exhaust a gateway's memory

**Found by** the review of 0742b95.

**How it showed.** An independent review sent a header of 16 KB, and a `SignedHeaders` that named it 7,900 times. Twenty
connections without any secret took a gateway to 3.6 GiB.

**Cause.** The text that is signed has a header's value once for each time that the list names it. It is built before the request
is admitted, so no limit counted it.

**Fix.** A list that names a header twice, in any case, gets 400, in headers and in presigned URLs. All other steps of a signature
are linear in the length of the head, which its connection is charged for.

- A relative: a request with an unknown key waits for the root group before it is admitted. If its connection was closed to make
  room, it went on waiting, with its head, and nothing counted it. On both APIs that wait now ends with the connection
  (`httpserver.UntilClosed`).

**Tests.** `TestASignatureThatNamesAHeaderOftenTakesLittleMemory` in test/attacks, and
`TestARequestThatWaitsToBeAdmittedEndsWithItsPlace`.

**Cost.** None. Signature Version 4 does not allow such a list.

**Review.** The reproduction passes. A reading of the fix found nothing to mend.
