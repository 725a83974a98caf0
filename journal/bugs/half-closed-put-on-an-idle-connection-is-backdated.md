# Over HTTPS, a put on an idle connection is dated seconds early

**Found by** a tester of [the fix for pipelines](half-closed-pipeline-is-backdated.md), on real processes. It is older than that fix.

**How it showed.** An abandoned put lay in a paused gateway. A second later another went to a second gateway, over an idle HTTPS connection, and its client closed its half. That gateway stalled for 60 ms, and
answered 200. When the first resumed, the older put undid it, in five tries of five.

**Cause.** Under TLS, bytes that lay unread while their client left are dated by the last look at the empty socket: up to 5 s before the stall, however long that is.
That earliest moment served two ends. It starts the term of a request with a key, where too early is safe. It was also the request's place in the order of writes, where it is not.

**Fix.** The two are now apart (`Sender.Leeway`). The term still starts at the earliest moment. The write is placed where it would be judged itself: a quarter of a second
before its client left, or when the socket was last found empty if that is later. So the documented quarter of a second holds both ways.
A record of when the process was last seen running was not built. It would cost an idle gateway a timer, and do nothing if the second gateway's pause began before the abandoned put came.

**Tests.** `TestAShortStallDoesNotBackdateARequestOnAnIdleConnection` ([replaced](../replaced-tests.md)) and `TestAWriteOfUncertainAgeIsNotUndoneByAnEarlierOne`. Against going too far:
`TestARepeatOfUncertainAgeHasTheShortestTerm` and `TestRequestsBehindTheEndOfTLSKeepTheirOrder`. On real processes the older put won three tries of three with a stall of 60 ms, and two of two
with a pause that began before it. Now it gets 503 in all five.

An independent tester accepted [the replaced test](../replaced-tests.md), `TestAShortStallDoesNotBackdateARequestOnAnIdleConnection`.

**Cost.** A client that waited at a paused gateway over HTTPS, and then gave up, looks the same as one that sent its request just then. Its write always counted as that late against the writes that
were committed before it. Now it does so against those after it too. So a write that came during that wait, lay in a paused gateway itself, and whose client did not wait, is dropped for it.
Before, the one that was committed last stayed. Neither had been acknowledged. That is [an open bug](tls-request-is-dated-by-its-clients-leaving.md), whose entry also has a record of when the process ran.
