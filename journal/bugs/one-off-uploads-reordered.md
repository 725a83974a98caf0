# An older one-off PUT overwrote a newer one

**Found by** the review of 0742b95.

**How it showed.** Two versions of a playlist came on two connections. The head of the first was five seconds late. Both got 200, and the older stayed.

**Cause.** An upload waits only two seconds for an earlier connection that has sent no head, and nothing stopped that one when it came.

**Fix.** The gateway remembers which connection last wrote a path from an address while an earlier one was open (`httpserver/order.go`). An upload on an
earlier connection then gets 503. If the later one is still running, it waits for the outcome, and goes ahead if that is a 4xx.

**Tests.** `TestOneOffUploadsKeepTheirOrderWhenAHeadIsSecondsLate`, `TestAOneOffUploadThatWasPassedIsRefusedUnlessTheLaterOneFails`.

**Cost.** A client that opens a connection seconds before it uses it for such an upload can get a 503, and must repeat it.

**Review.** The tests fail on the old code. An upload whose body took over a minute was still passed by a later one, and then undid it. It now gets 503 if the later one
has ended, other than with 4xx, before its own body does (`TestAOneOffUploadWhoseBodyWasPassedIsRefusedUnlessTheLaterOneFails`).

After that minute, two uploads whose bodies had both ended still committed in either order. Now one whose body ends waits for the outcome of a later one that is under way,
and a later one does not pass an earlier one that is committing (`TestOneOffUploadsNeverCommitSideBySide`).
