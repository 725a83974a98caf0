# A put in chunks with `Connection: close` was undone by an abandoned one that came before it

**Found by** a tester of [the fix for idle connections](half-closed-put-on-an-idle-connection-is-backdated.md), on real processes. It is older than that fix.

**How it showed.** A client connected, and sent its put over a second later. It got 200. Another put had been given up at a paused gateway in between, and then replaced it.

**Cause.** Such an upload was placed at the time of its connection, so that it would not supersede [those that wait for it](one-off-uploads-reordered.md). But all other requests were compared with that place too.

**Fix.** It is placed by its head, like any request. Once it has succeeded, the next uploads from its address to its path count as no earlier than that, but only against this gateway's writes (`Sender.HeadLeeway`).

**Tests.** `TestAOneOffUploadIsPlacedByItsHeadAndDropsNoneThatWaitedForIt`, `TestARequestThatFollowsAnotherUndoesNothingOfAnotherGateway`. On real processes the put was undone in six tries of six, and now in none.

**Cost.** A gateway remembers a path for five minutes if its upload's head came over 20 ms after the connection. If such an upload is answered with 5xx and has taken effect all the same,
one that waited for it, was sent before it, and whose client has left is dropped.

**What remains.** That drop breaks the order of such uploads. `TestAOneOffUploadOfUnknownOutcomeDropsNoneThatWaitedForIt` is marked. It shows the dates that cause the drop; no run on real processes has shown the drop itself.

**Closed** with [one span for each arrival](../order-of-requests.md). A write follows any earlier one that may have taken effect.
