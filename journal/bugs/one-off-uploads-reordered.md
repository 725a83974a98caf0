# An older one-off PUT overwrote a newer one

**How it showed.** Two versions of a playlist came on two connections. The head of the first was five seconds late. Both got 200, and the older stayed.

**Cause.** An upload waits only two seconds for an earlier connection that has sent no head, and nothing stopped that one when it came.

**Fix.** The gateway remembers which connection last wrote a path from an address while an earlier one was open (`httpserver/order.go`). An upload on an
earlier connection then gets 503. If the later one is still running, it waits for the outcome, and goes ahead if that is a 4xx.

**Tests.** `TestOneOffUploadsKeepTheirOrderWhenAHeadIsSecondsLate`, `TestAOneOffUploadThatWasPassedIsRefusedUnlessTheLaterOneFails`.

**Cost.** A client that opens a connection seconds before it uses it for such an upload can get a 503, and must repeat it.

**What remains.** As documented, an upload whose body takes over a minute is passed by later ones, and then takes effect after them.
