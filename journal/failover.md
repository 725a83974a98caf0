# Faster failover

**The problem.** A meta node that was killed or frozen paused writes for about 1.5 s. Two timers added up to that, each of which
alone would have: a follower campaigned after 1.1 to 1.5 s without its leader, and a gateway gave up an attempt after 1.5 s.
The aim was 0.5 s for a killed node and 1 s for a frozen one, without needless elections on a busy machine.

**Not shorter timers.** A follower at rest hears its leader every 300 ms, so a timer of 600 ms for each group would replace a leader that
stalled for 300. And a gateway that gives up sooner sends a slow leader its requests again. Neither was built.

**What was built.** A host judges nodes instead of groups (`raftgroup/liveness.go`). Under load it hears a peer at every tick in one group or
another, so that peer's silence means something after half a second.

- *Killed.* The handler of an envelope gets a context that ends with the connection. The host keeps the last one, and looks at it at each tick.
  That costs no message. Two other ways were dropped on paper: a call that is held open, which needs a goroutine and a route for each peer,
  and the error of sending, which a follower that sends nothing never sees.
- *Frozen.* A node is suspected when it has been silent for five ticks more than its longest silence of the last ten seconds. With a fixed
  limit of six ticks, `TestALeaderThatOftenStallsIsGivenMoreTime` loses its leader at the first stall of 600 ms. As built, a leader that has stalled
  for 350 ms survives 600, and then 850. The price is that such a node is also replaced later, at worst by the old timer.
- *Who campaigns.* All followers suspect at the same moment, so they take turns a tick apart, in an order that differs between groups.
  It is still a pre-vote, so one follower's suspicion deposes nobody.
- *The gateway.* When its first probe gets no answer for 50 ms, it asks the other replicas to tell it of a successor, and leaves the node only then.

The library's `TickQuiesced`, which is deprecated, only served to end a follower's loyalty to its leader. The follower now calls `ForgetLeader` when a
candidate asks and the leader is suspected, or has been silent for a second.

**In the simulation** (`TestALeaderThatFallsSilentPausesWritesBriefly`, 40 faults; median and longest pause in seconds):

| | cut off | cannot hear |
|---|---|---|
| before, [as last measured](fewer-messages.md#the-price) | 1.52, 1.64 | 1.44, 1.50 |
| after | 0.78, 0.92 | 1.46, 1.50 |

A leader that cannot hear is still heard, so nobody suspects it. It resigns after a second, as before.

**On real processes** (`scripts/failover.sh`, 16 shards, 42,000 appends a second for 16 s with the fault after 13; a 32-core AMD EPYC; alternately, against eca90d5).
The longest append of each run, in ms. No append failed.

| | first pair | second | third |
|---|---|---|---|
| killed, before | 1,343 | 1,491 | 5,014 |
| killed, after | 99 | 93 | 700 |
| frozen, after | 590 | 602 | 967 |

During the third pair the host withheld 289 and 509 core-seconds, and the longest append before the fault was already 5,014 and about 600 ms. So the aim of 0.5 s was missed
there, but that run cannot tell by how much. A frozen node before the change was timed only once, on a crowded machine at 10,000 a second: 1,548 ms, against 610 after.
The rate is 70 % of what eca90d5 settles at. A higher one was not timed. In one run of `test/faults`, which passed, the pause was 138 ms for a killed
leader, 564 ms for a paused one, and 255 ms for two dead meta nodes of five.

**Is it twitchy?** One cluster of each kind was confined to two cores of a crowded machine, together with its driver, and offered 12,000 appends a second
for 50 s. Both were hopelessly behind, with waits of 12 s. Neither held an election. That is one run.

*Wrong guess:* that reads keep a leader's followers informed. My first test of a busy leader only read, and its failover took 0.81 s, as at rest:
a read asks only the quickest quorum, so the other follower heard nothing but heartbeats.
