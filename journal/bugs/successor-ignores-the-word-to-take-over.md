# A handover just after a change of members stopped a group for a second

**Found by** seeds 8, 23 and 60 of `TestReshaping`, in which a request took 1.1 s without a fault.

**Cause.** The Raft library tells a successor once to campaign. One that has yet to apply a change of members ignores that, and the leader takes no commands until the transfer times out.

**Fix.** The leader repeats the word at each tick.

**Test.** `TestAFollowerThatMissesTheWordToTakeOverIsToldAgain`.

**Cost.** None.
