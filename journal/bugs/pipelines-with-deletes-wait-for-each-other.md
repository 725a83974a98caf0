# Pipelines with deletes waited for each other

**Found by** an outside test of [other waits](writes-wait-for-each-other.md). It was put down to a recent fix, but 2bcc5d75 has it too.

**How it showed.** One pipeline of 100 puts and 100 deletes took 0.24 s. Two of them, to different names, took 26 s.

**Cause.** A pipelined write that is no upload lets its client's other pipelines go first. Of two that do so for each other, the one in front gives up. But it looked for that only every quarter of a second.

**Fix.** It now also takes a short look at each poll (`holdsUp`), and gives up if the other pipeline's turn is waiting behind it.
At first only a turn that provably waited for this very one counted. Sixteen pipelines of 40 writes to the same names then still took 14 s. They take one now, and two take 0.2 s in place of 5.

**Cost.** A pipeline that waits takes its line's mutex more often. With over 64 turns between the two, the wait is as before.

**Test.** `TestPipelinesWithDeletesDoNotWaitForEachOther`.
