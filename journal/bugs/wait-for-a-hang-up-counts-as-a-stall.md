# A gateway's own wait made a commit count as a stall

**Found by** a new simulated test of a busy log's rotations.

**How it showed.** With commits of 0.9 s, a rename whose client waited got 503. That is allowed only from a second on.

**Cause.** Before it repeats an overtaken command, a gateway waits 100 ms for a hang-up. That wait and the commit before it were one step, of 1.004 s.

**Fix.** The wait is a step of its own (`Term.findSender`).

**Cost.** None.

**Test.** `TestNoRotationOfABusyLogIsRefusedWhileCommitsTakeUnderASecond`.
