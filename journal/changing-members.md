# Changing the members of a running cluster

**The problem.** Shards stayed on the founding meta nodes, and no node could leave. The Raft host could add, promote and
remove a member, but nothing called that, and [coming-back.md](coming-back.md) listed what it did not cover: a disk that
remembers an old membership.

## The roster holds the plan; each group carries out its own part

The root's leader computes moves as a value (`placement.PlanGroups`) and commits them. Each group's leader compares its
members with the roster and takes the next step (`raftgroup.Steer`): add a learner, promote it once it is confirmed and keeps
up, remove the old one, itself last. No step is remembered anywhere, so a new leader has nothing to resume. The other way,
a coordinator that sends steps to leaders, was not built: it needs a record of each step, and a fence against its own predecessor.

A stale plan is the danger. A leader reads the roster linearizably, then confirms its leadership, and makes the change only
in that same term. So no leader acts on an older plan than an earlier leader did.

The planner is greedy, one replica of a group at a time. From 3 meta nodes and 3 replicas to 30 and 5, with 256 shards, it
copies 1,214 replicas where about 1,157 must be, and ends with 42 or 43 on each node, and 8 or 9 leaders.

## An old membership, and empty disks

The rule for quorums still holds between memberships that differ by one voter: a test tries every case for 3 to 7 voters.
What it does not stop is a *revived* group. A replica that never heard of its removal asks its old peers; if those are
empty, they vote, and all voters agree. A marker on a dropped replica covered that only until the disk was replaced. It also
had a fault of its own, found by reading: a disk restored from when its replica was dropped would refuse its vote in a group
that needs everyone.

Now an empty replica votes only if the roster says that it has a vote, and each node keeps the roster **with its identity**,
which outlives its data. My first rule, "votes if the roster lists it", was wrong on paper: a node that left a group and is
planned back into it is listed, and empty, and with one wiped peer it revives the old group. So a joining replica is listed
apart, and the leader has the roster admit it *before* the promotion. (That left a hole, and the node now [asks for itself](model-of-members.md).)

The kept roster is also how a node finds a root group whose founders are all gone. If that is too old, it asks other nodes
for theirs: every roster was once committed, so the newer is the better.

## A drained store is empty for good

Counting a draining store's copies proves nothing while a gateway with an old roster can still record a slab there.
Waiting "long enough" would be deletion by a clock. Each shard commits a bar on the store first, and then counts; a count
of zero is final, and only then can the store be removed. There is no forced removal, so none loses data.

## Rebalancing without a list of slabs

A plan that named slabs would pass through one node. Having each shard even out its own slabs needs no plan, but at 400
stores and 1 TB a shard has fewer copies than there are stores. The plan names only each store's surplus. A copy moves if a hash
of slab, store and round falls below the store's surplus share, so shards need no word with each other, and a new leader
draws the same lots. With 150 copies on four stores and an empty fifth, 28 moved where 30 is even, and then none for ten minutes.

My first version began at once, and planned a round four seconds into the life of a test cluster, for 25 MB that a few uploads had
tilted. It now wants to see a tilt three times in a row. That was not enough: on 100 fresh stores under appends, with 90 MB each,
it moved about 1 GB a round of slabs that were seconds old, and each move made readers report a missing copy. A tilt must now
also be worth 1 % of a disk, unless the store is nearly empty, and a reader looks a slab up again before it complains.

## Accepting a loss

Forcing a new membership on the survivors would need new code in the Raft host, run only on the worst day. But the rules already
let an empty replica count when all voters agree. So `quarry node revive` only writes the lost node's identity anew. The
one new thing is that peers believe its new address before the root group, which may be waiting for that very vote, records it.

## On real processes

One machine, shared with other work at a load average above 50, so the latencies say little. A cluster of `quarry init` with 64
shards went from 3 meta nodes and 3 replicas to 20 and 5, and from 4 stores to 21, during `quarry bench appends --rate 1500`.
`quarry node replicas 5` took 17 s. None of 226,205 requests failed and no answer was wrong; the p99 of the two ten-second windows of
the move was 16 and 213 ms, and later ones, with 1 GB of puts alongside, reached 848 ms. Then a rack of three stores and three meta nodes was
killed, with a fourth meta node. Slabs and groups were all whole again after 70 s, of which 65 are the wait for a node that may
only be restarting.

## What the simulation found

`TestReshaping` is the simulation with an operator who adds, replaces, drains and undrains nodes, and changes the number of
replicas, during all the faults.

| found | cause | remedy |
|---|---|---|
| a storm of messages, in 1 of the first 120 seeds | with more nodes, the retries at groups without a quorum passed the limit | a group that has been away for 4 s is asked every 250 ms, not 50 |
| a drain that never ended, in 2 of those 120 | the replacement was the sixth store, so stripes were written to all six just before the old one was barred. My check before the drain read a survey that had not seen them | the check is gone; a stripe without a place is rewritten by the repacker |
| a store that took no slab again after its drain was called off, in 1 of 1,000 | a survey barred it; the drain ended within a second, before the loop that lifts bars had seen it begin, and that loop compared lists of stores | it compares the version at which the drains last changed |
| a group that waited for ever for a node that had been removed, in 1 of 1,000 | the removal was the last entry. A commit index is not worth an fsync of its own, so only the leader knew that it was committed, and it restarted. All then counted four voters, of which one was gone and one unconfirmed | a move is over only once one more entry has been committed, which carries that commit index to a quorum's disks |
| a replacement that was refused for ever, in 9 of about 900 | I had made the rule for racks stricter: no drain may crowd five replicas more than before. But a successor that has just joined improves "before", even in the same rack | the rule is the simple one again: three racks must be left |
| a repack that took 2.3 s without a fault, in 1 of those | the gateway heard that a drain was called off before the shard did | a writer that is refused refreshes its roster, and tells the shard of it |
| a drain that never ended, in 1 of those | a stripe had no place left, as another store was lost for good, but that one still counted | for a stripe on a draining store, a store that repair has given up on does not count |
| **lost writes**, in 1 of 1,500 other seeds | the kept roster was written up to a second after a replica was dropped. A crash in between left an empty replica that voted, with one wiped disk, for a member that had slept through the move. I had taken "shortly after" for good enough | a replica is dropped only once the kept roster agrees |
| an operator that waited for ever, in 2 of about 2,500 | the test's own: a fault destroyed a new store before it had joined | the operator adds another |

**Still failing:** about one seed in 3,000 passes the limit of 120,000 steps in 30 s, which is meant to catch nodes that talk without end.
Of the three that I looked at, two replace all meta nodes of a large cluster, and one has nine stores and rotten slabs. The last 5,000 seeds had no other failure. In other seeds near the limit, most
messages are Raft's, and fixed clusters reach 100,000 steps too. The limit is as it was.

## All three copies in one rack

The fault test, on three racks of three stores on an overloaded machine, saw acknowledged appends with every copy in one rack,
while all nodes were up. Placement passed over stores that had just been slow before it minded racks, and shared racks "as far as
it must". I had tested racks that were dead, and never racks that were slow. A rack now takes two copies at most, and the write waits for a slow store instead.
