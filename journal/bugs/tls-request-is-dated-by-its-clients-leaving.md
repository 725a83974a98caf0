# Over HTTPS, an abandoned write counted as having come when its client gave up

**Found by** a tester of [the fix for idle connections](half-closed-put-on-an-idle-connection-is-backdated.md), on real processes.

**How it showed.** A put lay in a paused gateway. A second later a newer one went to another gateway, and after one more the first client gave up.

- If the newer put had been acknowledged, the older one undid it.
- If the newer put was committed last and its client did not wait, it was dropped for the older one. That came with the fix under test, which had also weakened the promise in the API.

**Cause.** The kernel dates only a socket's last bytes, which were those that end TLS. The request may have come at any time in the pause.

**Fix, of the first.** Such a request passes only writes that came before the pause. It is still placed at the end, so only writes that came after that pass it. So it undoes nothing, and nothing undoes it.
An idle socket's last look can be five seconds old, which would have a stall of milliseconds drop writes. So the gateway notes ten times a second that it runs (`httpserver/pulse.go`).
A request behind another on its connection still [follows that one](pipelined-put-is-still-dated-by-later-bytes.md), and is judged by the pause only against other gateways' writes. The promise is as it was.

**What remains, and why it must.** The second. Take a pause from 0 to 3 s, and a write W at 1 s through another gateway, which is committed last and whose client has left.
In one run the paused gateway's request came at 0 s and was given up at 2 s. In the other it came at 2 s, from a client that closed its half and reads the 200.
The socket holds the same bytes under the same date in both. (Receive timestamps and `TCP_INFO` [show no more](cut-upload-undoes-later-write.md).) W should be carried out in the first run, and would undo an acknowledged write in the second.
So it is dropped. The same holds with the commits the other way round: a request that came at 2 s is dropped for an acknowledged W, which it would undo if it had come at 0 s.

**Tests.** `TestARequestBehindTheEndOfTLSIsAsOldAsThePause`, `TestARequestThatFollowsAnotherUndoesNothingOfAnotherGateway`. `TestARequestThatWasGivenUpLateSupersedesNoLaterOne` is expected to fail.
On real processes the acknowledged put was undone in three tries of three, and now in none. The unacknowledged one is dropped in four of four, as before.

**Cost.** Ten wakeups a second while a connection is open. A whole write that is sent over HTTPS into a paused gateway, by a client that does not wait, is now dropped if another came earlier in that pause and was committed first.
So may be a request that changes the same thing in two steps, for its own first.

**Closed** as [a limit](../../docs/guarantees.md#requests-without-an-answer): of two requests that came in one pause, the one without an answer is refused. With [one span for each arrival](../order-of-requests.md), TLS is no special case any more.
