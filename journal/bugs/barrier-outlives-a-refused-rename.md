# A barrier outlived a link or a rename that was refused

**Found by** a tester of the fix of [slow-round-trips-blur-the-order](slow-round-trips-blur-the-order.md), on real processes. That fix had caused it.

**How it showed.** Links and renames that got 403, 409 or 412, or were blocked, stopped all appends to a busy file for 10 to 20 s, and some appends got 503.
It took no fault, and a key for another bucket could do it through a guest link.

**Cause.** Every step of a transaction set a barrier, before the rights and the conditions were checked, but only a commit ended one, and only in its own shard.
Its length was twice the time between two refusals, with all pauses and waits, and each step that passed lengthened it.

**Fix.** A barrier now stands for one round trip of a request that would otherwise have taken effect (`catalog/barriers.go`).

- Once a sender has been found waiting, every other refusal comes before that for a later write. So a request that will fail sets no barrier.
- The request's next command ends it, whatever becomes of that. A gateway that gives the request up ends it with a command of its own.
- It is never lengthened, and no measured time goes into it. It runs out after 0.5 s, and a request's next ones after 1, 2 and 4 s.
- Begin, lock and freeze set none. They are taken although superseded, and the gateway goes on if the sender is still there. A superseded decision is repeated at once, with its locks held.
- A destination that fails the request's conditions is not frozen. Without this, refused renames onto a guest link still took 60% of the file's appends.
- In the root group contenders share a subject's barrier, which they could lengthen without end. It now lasts four seconds in all. It does not end early, but begins at 10 ms.

A key may delete its guest link to another bucket's busy file. That sets a barrier on the file, for one round trip, as the delete would never get through otherwise.

| the longest append, on a busy machine | before | now |
|---|---|---|
| renames onto a guest link get 412 | 9.7 s | 0.16 s |
| links from a guest link get 403 (median) | 299 ms | 55 ms |
| busy logs are linked to a name that is taken | 503 after 20 s | 0.28 s |
| one such link, and its gateway is paused | 10 s | 0.2 s |
| one such link, and a meta node is frozen | 3.0 s | 0.8 s |

**Tests.** `TestARefusedLinkOrRenameHoldsUpNoAppend`, `TestARequestThatIsRefusedLeavesNoBarrier`, `TestABarrierEndsWhenItsSenderLeaves`, `TestAPauseMakesNoBarrierLonger`,
`TestOlderCommandsCannotKeepANewerOneWaitingInTheRootGroup`.

**Cost.** A new command and two fields in the protocol. Where a round trip takes over half a second, a change to a busy file needs up to three more tries.
A link or a rename of a busy file keeps its destination locked for one more commit. With commits of 300 ms, two clients that kept renaming one busy log away waited
for up to 17 s instead of 11, and its appends for 0.9 s instead of 7.5. With 900 ms, one such rename of three got 503.
