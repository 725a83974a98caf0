# Telling the time with a wrong clock and a missing one

**The problem.** A leader that has heard two clocks of three, and finds them apart, cannot tell which is right. It went on from the
last committed time, which after a restart may be old. The guarantees admitted that a TTL could then count from too early.

It was worse than admitted. Four tests, each failing on fab3093:

| test | what happened |
|---|---|
| `TestALeaderPassesTheTimeOn` | a node that had been down for a minute became leader, and was a minute behind |
| `TestNoTTLIsDatedBack` | after a power cut of 20 minutes, a file with a TTL of ten was gone within nine |
| `TestNoReceiptIsDatedBack` | the receipt of a plain append was dated back too, and dropped when time caught up: **its repeat, ten seconds later, appended again** |
| `TestWithoutTheTime…` | a file was served a minute after its expiry |

**Options.**

- *Date by the later clock, and expire by the earlier.* Nothing goes early, but a clock that is a year fast makes a TTL of a minute
  last a year, and shows in `Last-Modified`. Not built.
- *Refuse only writes with a TTL.* That was the plan, until the third test: every write has a receipt, and its times anchor any TTL that is
  set later. So there is no plain append that is safe without the time.
- *Refuse all writes.* Right, but by itself it stops a shard that has its quorum after one restart, one death and one wrong clock.
- *Pass the time on.* A restarted replica counts only once a leader has confirmed it, and that leader knew the time. So envelopes
  carry it, and each node carries it on by the clock that never jumps.

**Chosen: the last two together.** What is left to refuse is a group whose nodes *all* started anew, with clocks that split evenly: a
founding with two of three, or four of five after a power cut. An entry then has no stamp, and the state machine refuses
users' changes in it. Leases are still renewed, so reads go on, but for files whose expiry lies between the two answers.

Committed times no longer feed the clock. They were only a lower bound, of unknown age.

**The end of the idempotency window** had never been tested. `TestAReceiptLastsThroughItsWindow` repeats ten keys 601 s later, across
renames, three restarts and a clock that leaps. It passed before any change.
