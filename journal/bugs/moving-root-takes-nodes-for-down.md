# A sound node is taken for down while the root group moves

**Found by** the simulation, seed 52000410 of `TestReshaping`, one of 500 new ones.

**How it shows.** A voter of the root group was dead and being replaced, a new meta node took the lead, and its voters changed three times within three seconds. Five seconds after it had begun to lead, it marked meta-4 as down, which no fault had touched.

**Cause.** The seed was replayed on its own commit, with each of meta-4's attempts printed. The first guess, that it knew only the former replicas, was wrong.
One heartbeat to the new leader timed out, because its answer waited for a poll of the changed members. That opened the leader's circuit breaker for five seconds.
A client tries such a node only if another replica names it, but one of those was dead and the other cut off. So meta-4 called those two in turn, twenty times.
Requests to a shard could lose five seconds in the same way.

**Fix.** Once a whole round of attempts has got no answer at all, the nodes that are being avoided have their turn too. Switched on for meta-4 in the replay's last seconds alone, that makes the seed pass.

**Cost.** A call may spend one more attempt on a frozen node, while no other replica can be reached.

**Tests.** `TestALeaderThatWasSilentIsNotAvoidedIfNoOtherReplicaAnswers`. `TestNoSoundNodeIsTakenForDownAfterAShortSilence` has it in a whole cluster.
