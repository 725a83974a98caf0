# A model of changing members

**The problem.** Old disks and changes of members had lost writes together in three ways
([bugs-found-by-simulation.md](bugs-found-by-simulation.md)). A seed found one, and reading found two. The models had fixed members.

## What to put in it

Logs, plans, and each node's known and kept roster would have multiplied `comeback.pml`'s 22 million states by far too much. So
`model/members.pml` has no plan: a leader makes any single change, and any node that is no voter may leave and forget everything.
That allows more than the code does, and leaves one thing for the roster to ensure: *a node that has forgotten has no vote until it is confirmed.*

| version, four nodes and one election | two entries | three entries |
|---|---|---|
| each step as in the code, any number of rollbacks | over 6 million states, stopped | broke, see below |
| a campaign begins with its first vote, confirmation is at once, blank counts as unconfirmed, one rollback | 1.0 million | 16 million |
| and only one node may leave, once | 1.1 million: the counter cost more than it saved | over 14 million, stopped |

## A fourth way to revive an old group

Writing that one sentence down showed that the code did not keep it. The *leader* had the roster admit a joining node, by its memory
of the node's last answer, and that could be about a replica which the node had dropped since. So this was found by reading for the model, not by
its search; `WITHOUT_OWN_ADMISSION` is the same story.

`TestAReplicaThatWasDroppedSinceItCaughtUpIsNotAdmitted` plays it on real nodes. A former member is planned back in and catches up. While
the leader is paused, the plan is called off, the replica dropped, and the plan made again. The leader wakes, and admits an empty replica. With one wiped disk, a
member that had slept through it all was elected, and answered without an acknowledged append.

| remedy | verdict |
|---|---|
| the leader wants an answer that is newer than the plan | on paper not enough: the node may already have decided to drop, on an older plan |
| a dropped replica's marker withholds its vote | tried before, and it stops a group whose disk is restored from that time |
| **the node asks for its own admission, once it is confirmed** | chosen. One loop both drops and asks, and the plan's generation fences a request that is late |

The code shrank: a leader no longer reports on joiners, and a drop needs no condition against having been added again.

## Two limits that the search found

- **"One stale disk at a time" was not quite enough.** A stale disk votes for a candidate, which is then paused. That disk catches up, or leaves; a second is rolled back, and
  votes too. The candidate now holds two forgetful votes, and leads a term that has had a leader. It takes four voters or a change of members, so
  `comeback.pml`, which has two rollbacks only for three, never met it. A candidate that runs discards its votes within 1.5 s. A clock would
  only narrow this, as a machine can be frozen with its clocks, so it became part of the assumption in the guarantees. It was later played on the code, lost writes, and was [mended](strangers.md).
- **Two voters bear no stale disk while they become three,** or the reverse: an entry on two of the three can be on only one of the two.
  `quarry node replicas` allows 3 and 5, so this concerns only a cluster that was founded with fewer and grows.

Three larger searches ran out of their 6 GB at over 30 million states, without an error and so without a verdict: five nodes that all may
campaign, three entries with two rollbacks, and three entries among four voters that all may campaign. The README lists those that ended.
