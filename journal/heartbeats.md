# Heartbeats

**The problem.** Every node's heartbeat went to the root group's leader, which at 1,000 idle stores used 315 ms of CPU a
second, against 62 at ten. It would not have shrunk with more meta nodes.

**Where it went.** In a profile of that leader (285 ms a second), the heartbeat's handler was 11 %, over half of that a Pebble snapshot that
it never read. The scheduler's waking and parking of threads was 29 %, writes to sockets 22 % and reads 19 %. So the cost is
that of a lone small message on its own connection, about 140 µs, and hardly that of what is done with it.

**The options,** by `scripts/idle.py`: CPU in ms a second, and messages a second. Single runs, on a machine whose load was
up to three times its cores; an earlier run of the first row gave 402 ms, with the same messages.

| the busiest meta node (the mean of them) | 10 stores | 100 | 1,000 | 1,000, and 21 meta nodes |
|---|---|---|---|---|
| all to the leader | 55; 186 (51; 175) | 88; 316 (65; 230) | 296; 1,652 (142; 770) | 286; 1,502 (41; 157) |
| the same, without the snapshot | 52; 184 (51; 175) | 85; 322 (65; 234) | 285; 1,678 (136; 751) | |
| **relayed** | 58; 198 (55; 188) | 72; 270 (67; 248) | 164; 947 (155; 839) | 100; 601 (47; 201) |

Relaying spreads the cost and does not lower it: the meta nodes together use 3 to 14 % more. It was chosen because the busiest
one now gains from each that is added. The cheaper handler was four lines and within the noise, so it was not kept. Slower beats
in a larger cluster were not tried: they would delay the news of every dead store.

What is left to the leader with 21 meta nodes is, by the count of its sockets, its own asking of every store for the plan of
rebalancing, and the pings that keep those connections. That was not profiled, and was left.

**How to relay.** The first plan had a relay answer from its own roster and send a summary each second. On paper, a relay that is
cut off from the leader then goes on reassuring its nodes until it notices, and the leader may hear nothing of them for 3.2 s of the
3.75 that it waits at the least. The relay would also need to know what changed since any version, which only a replica that applied
each of them does. So instead a relay holds each beat, for up to 200 ms, until the leader has answered the batch, and hands that
answer back. It keeps no state, an answer means what it always meant, and without one in 700 ms the node asks the leader as before.
Joining and any other news of a node go straight there too. Revoked keys never rested on heartbeats, but on linearizable reads.

**The check.** The simulation now fails if a node that no fault has touched is taken for down. Its first version failed 15 of 400
runs; five were read. In four it had overlooked one fault's cutting off of a meta node. In the fifth, mending one partition gave an isolated
leader its quorum back and nothing else, and it took all whom it could not hear for down. That is older than relays and remains: it is a
fault of those nodes' links, and the checker now counts it so. 1,200 runs then passed, and a node that trusts a silent relay is caught
within six seeds. Later seeds showed one more oversight of the checker's: a node that joins during a bad network is touched by it too.

**Then it found a defect.** In `TestReshaping` seed 68 of b870f3c, the leader woke from a pause while two other meta nodes were
paused. A store lost 0.7 s at a silent relay and 1.5 s at a silent replica, and was heard 0.13 s after it had been taken for down.
The constants allowed for one silent replica, and a group of five may have two. My first mend let a node miss seven checks instead of
five. `TestRelayedNodesAreMissedAndHearOfChanges`, which wants a frozen store down within 7 s, passed once and then failed. So it is five
again, and a beat that has nothing to commit waits 700 ms at a replica, as at a relay.

**And another,** in seed 2015948 of e8b3692. The root's new leader had joined a moment before, and a store that had not heard of it was told
its id sixty times, but not its address. The search for a newer roster drew a silent node each time. A client now asks whoever names an
unknown leader for its roster (`TestAClientLearnsWhereAnUnknownLeaderIsFromWhoeverNamedIt`).

**And a third,** in seed 2012086 of a8fdc31: the lead went to a node that heard its two replicas and hardly anyone else, and it took seven
nodes for down. That is the case excused above. A node that cannot reach the leader now beats through all of the root's replicas as well
(`TestANodeThatCannotReachTheLeaderAloneIsNotTakenForDown`, which failed before).
