# Panels: the witnesses are part of every quorum

**The problem.** [The witnesses](witnesses.md) were asked, but after two seconds a group went on without them. Each fix for what that lost
(gateways as witnesses, stand-ins, excused stores) left a smaller hole. Now nothing goes on without them.

## The protocol

**State.**

- Each group, the root included, has in its own replicated state `Panel{cell, epoch, members, former}`. While `former` is not empty the panel is *joint*.
  A panel entry of the log replaces it if its epoch is higher.
- The roster has a *plan* for each cell: the members that its groups should move to. Safety never rests on it.
- A replica keeps, with its applied state, the term and stamp of each entry after the last one that it knows to be witnessed. Each command carries that index.
- A store keeps one sealed point for each group (timeline, index, term, stamp), for good, whether or not it is in a panel. It knows nothing of panels.

A replica's **quorum** is a majority of `members`, and of `former`, of its applied panel and of every panel entry in its log that it has not applied.
A replica **holds** a point if its history passes through it, and neither its log nor the kept stamps have another entry in that place.

**Messages.** `Seen` returns a store's points. `Witness(latest, checked)` moves a point to `latest` only if the store's own is `checked`, which the sender holds.
It is answered after the fsync. Only committed and applied points are sent.

| step | rule |
|---|---|
| acknowledge a change | After its commit, a quorum has saved a point at or after it that the leader holds. Only renewals of leases and notes of finished work are exempt |
| answer any query | Raft's read index; *and* a quorum, asked after the query came, has points that the leader holds; *and* every change in the view is acknowledged as above. If the quorum changed meanwhile, ask again |
| elect a shard's leader, with a confirmed majority of votes | Before the votes count, a quorum has points that the candidate holds. The root group skips this |
| elect any leader otherwise (a restart) | All stores are asked. A quorum answers, no store at all has a point that the candidate lacks, the marks agree, and no other group is outdated. The leader begins a timeline |
| no quorum for five seconds, or twenty while only its disks are slow | The request fails as unknown. A shard's leader steps down. The root's stays, records nodes, and refuses edits and reads of the roster |
| any store has a point that a leader lacks | That node's groups step down, and elect as after a restart |
| change the panel | The leader sees a plan that differs, and a majority of it answers. It commits `{members: plan, former: old}`. Once that entry is acknowledged (by both), it commits `{members: plan}`. One change at a time, and none is called off |
| tell the others | Each second a leader tells a few stores that lag, members or not |
| refill | A store without a point counts, and is given one, only after all members were asked, a quorum answered (empty ones included), and none had a point that the replica lacks. An old point is one that lags |
| `quarry recover` | The election asks nobody. After the recovery's timeline comes `{epoch: recoveries<<32, members: chosen from the stores that answer}`, with no `former`. If only one answers, it is the panel until a planned one answers |
| first panel | State without a panel (new, or of 01c5657) elects by the rule of 01c5657, which needs a majority of all stores. Right after the timeline, before any command, comes `{epoch: 1, members, former: all stores that counted}` |
| edit the roster | A quorum agrees as for a query, before the edit is proposed; then as any change. Gateways get a roster only once its last edit is acknowledged, and no node takes one whose last edit is older than its own, unless a quorum confirms it |
| a meta node that finds no quorum | It is handed no lead until it finds one. If it leads the root group, it passes that to a replica that has not said the same |

[The model](model-of-panels.md) covers acknowledgements, reads, changes of panel and refills. Recoveries and first panels are only tested.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| Where is the panel named? | In each group's own state, with a plan in the roster | In the roster alone: a shard that is down while the root group runs would have its witnesses replaced behind its back. That was [a bug](bugs/running-root-shifts-the-nine-stores.md) before |
| How does it change? | A joint step straight to the planned members | One member in one step: `ab` is a majority of `abc`, `cd` one of `bcd`, and they share nothing. Several joint steps of one member each are safe, but pass through panels that do not outlive a rack |
| What does a shard do without a quorum? | It steps down | Leading on and refusing: leases would run out meanwhile, and retries would pile up changes that nobody may see. Stepping down reuses the status, the recovery and the timers of any other outage |
| Do dead stores keep their racks' seats? | No | With racks of 4, 1 and 1, the panel of three would stay one failure from a stop after a single store died. The price is some seconds after a long outage of a rack in which the panel needs another. The status is not healthy meanwhile |
| When does a recovery name its panel? | In its own entry, even a single store | Later, once enough stores answer: a backup from between the two would need nobody's consent |
| Does a restarted root group elect without its panel? | No. Only its failovers do | Suppose that all three meta machines go back, start out of the stores' reach, and record one node. They now have a committed entry of a higher term. When one right folder returns, it can no longer win an election, as it does otherwise. And the new timeline's version would make each store that returns adopt the old roster, and forget which keys had ended. Stores that have moved are found by their heartbeats instead |

## Two holes that the quorum alone left open

- **A fork outlived its proof.** Replicas that resume from memory commit an entry or two before they miss the stores. Only the log showed that these are not the lost ones, and restarts drop the log.
  So the state keeps the stamps that are not witnessed yet. That costs 17 bytes in each command, and about 9 in the state for each entry in flight.
  Asking the panel before each proposal would do too, but doubles the calls to stores. Marking a pause needs a clock that has not gone back.
- **A resumed root group brought revoked keys back.** It records the silent stores as down, its version passes the lost one, and gateways took the higher version. Rosters now name their last edit.

## Wrong guesses

- I let the root group's leader stay whatever happened. If only that one node is cut off from the stores, no key can be checked although two others could serve. Shards were also handed back to it again and again.
- A recovery first named any store that answers. With three read-only disks among six, it named those again. A store now says whether its last save worked.
  That test also showed that such a store never learned of a new timeline, as its answer was an error, and so could not be copied from.
- One second for each call was harmless while a request could go on without an answer. With fsyncs of 1.2 s on all stores, 5 appends of 96 succeeded. A store that still answers questions now gets ten seconds.
  The same run showed that a store which is never idle missed its retries. With fsyncs of 0.6 s, 30 writers now make about 870 appends in 90 s, where they made 1,436 without waiting for the witnesses.
- The root group admitted nodes without its panel, but `quarry node add` first read the roster, which needed it. The simulated tests start their stores directly, and missed that.

## What remains

[Resumed meta nodes can still mislead a minority](bugs/resumed-meta-nodes-mislead-stores.md) of the stores, which costs a `quarry recover` and no data.
A store that also kept the last point known to have a quorum could be outvoted on anything later. That belongs with witnesses that hold the log's tail.
