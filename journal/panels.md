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
| no quorum for three seconds | The request fails as unknown. A shard's leader steps down. The root's stays, records nodes, and refuses edits and reads of the roster |
| any store has a point that a leader lacks | That node's groups step down, and elect as after a restart |
| change the panel | The leader sees a plan that differs, and a majority of it answers. It commits `{members: plan, former: old}`. Once that entry is acknowledged (by both), it commits `{members: plan}`. One change at a time, and none is called off |
| tell the others | Each second a leader tells a few stores that lag, members or not |
| refill | A store without a point counts, and is given one, only after all members were asked, a quorum answered (empty ones included), and none had a point that the replica lacks. An old point is one that lags |
| `quarry recover` | The election asks nobody. After the recovery's timeline comes `{epoch: recoveries<<32, members: chosen from the stores that answer}`, with no `former`. If only one answers, it is the panel until a planned one answers |
| first panel | State without a panel (new, or of 01c5657) elects by the rule of 01c5657, which needs a majority of all stores. Right after the timeline, before any command, comes `{epoch: 1, members, former: all stores that counted}` |
| edit the roster | A quorum agrees as for a query, before the edit is proposed; then as any change. Gateways get a roster only once its last edit is acknowledged, and no node takes one whose last edit is older than its own, unless a quorum confirms it |
