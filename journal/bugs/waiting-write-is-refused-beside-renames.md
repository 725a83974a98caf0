# A write whose client waited was refused as stalled

**Found by** tracing a failure of `TestNoAppendFailsHoweverOftenItsLogIsRotated` on a very busy machine, and by an outside test of distant gateways.

**How it showed.** Puts and renames of a busy name got 503, as overtaken by a later write. That befell every keyed put through a gateway 300 ms from the meta nodes, and a rename while the root group was silent.

**Cause.** A request counts as stalled once one of its steps has taken a second. Several round trips fell into one step: tidying up a transaction, asking a name's previous shards, and
[reading the rules](missed-existing-deletes-files-renamed-later.md). That read could take a second by itself, and so could the pause of a rename that gives way.

**Fix.** Each of those round trips is a step. The read of the rules ends after half a second, and a pause is cut into steps.

**Rejected.** Counting every call of the metadata client. Calls in the background carry the request's context too, and would hide a real stall.

**Cost.** A gateway that is over half a second from the root group renames as it does without one. Behind a proxy, a client that gives up such a request now goes unnoticed, as with any other that keeps moving.

**What remains.** A commit that takes over a second, or a pause of the gateway, still has a write refused, as promised. [That test](../unit-flakes.md#a-rotation-beside-a-mounts-appends) now allows for such a commit.
[Opening a slab](first-write-from-afar-counts-as-stalled.md) was mended later. In the outside test, on a very busy machine, two of nine puts still got 503. They were not traced.

**Tests.** `TestLostRacesDoNotMakeADistantPutLate`, `TestTheWaitForASilentRootGroupDoesNotMakeARenameLate`, `TestRenamesThatGiveWayToEachOtherDoNotBecomeLate`.
