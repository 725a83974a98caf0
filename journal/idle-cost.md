# What an idle cluster costs

**The problem.** An idle cluster of 16 shards took 0.17 cores, and one of 256 took 1.18. Every shard had its own timers for reclaiming, repair and
the scrub, its own poll by the repacker, and its own renewals by each gateway and repacker. Each poll was a call, most also a round of ReadIndex, and each
renewal three fsyncs: 214 requests a minute for each shard. In a meta node's profile, system calls had 27 % and the scheduler 22 %, and no function of Quarry's stood out.
On these machines a process that wakes up for one message spends about 250 µs. So the thing to count is wake-ups.

**The steps.** Milliseconds of CPU a second for all nine processes, with four stores and no files. These are single runs of 16 to 40 s on a crowded machine,
where the same program varied by a tenth. Each row builds on the one above.

| | 16 shards | 256 |
|---|---|---|
| before | 169 | 1,182 |
| reclaiming and repair look at the node's own replicas, on one timer; the repacker asks each node once for all its shards | 125 | 912 |
| all renewals leave at once, in one call to each leader (with the commits' new rounds and shared appliers) | 86 | 186 |
| periodic work wakes at multiples of 100 ms, together with Raft's tick | 81 | |
| with the new transport, which is not this work | 70 | |
| a lease that covers nothing is renewed every 8 s | 57 | 168 |
| shards without chores, and replicas in their place, are looked at less often | 61 | 139 |

After the last row, ticks were a third of the profile at 256 shards, mostly to build heartbeats that were then not sent. A leader at rest now skips those ticks.

**The result,** by `scripts/idle.py` with a window of 30 s, on a 32-core AMD EPYC, alternately with eca90d5. It includes the new transport and commit path.

| ms of CPU a second, three runs | 16 shards | 64 | 256 |
|---|---|---|---|
| before | 191, 203, 193 | 510, 540, 518 | 1,370, 1,467, 1,385 |
| after | 58, 76, 82 | 74, 94, 100 | 119, 145, 163 |

**The aim of 50 is missed.** Most of what is left does not depend on the shards. By count, a meta node still sends 13 envelopes of heartbeats a second and receives as many, ticks ten times, and
relays the nodes' heartbeats. Fewer heartbeats would make a frozen leader's [replacement](failover.md) slower.

**Under load,** at 5,000 appends a second, 256 shards first took 1.36 times the CPU of 16 (726 against 535 µs an append, one after the other). Then idle shards were looked at less often, a slab's fences went in
one round instead of one call for each shard, and shards with few due files rested longer. After that it was 1.17 and 1.16 (719 against 617, and 778 against 671, each pair side by side). These are runs of 45 to 50 s on the crowded
machine, so repacking had only begun, and the two ways of pairing may not be comparable. Nine tenths of the remaining difference are in the meta nodes.

**Why a stale look is enough.** The reclaimer used to ask its own node linearizably, through the network. But every step that it proposes is checked again as it is applied,
and what it orders the stores to do rests on verdicts that are final. A stale answer is therefore no worse than a reclaimer that was paused after asking.

**Leases.** A renewal keeps the lease alive, fences closed slabs, and moves the readers' watermark. An idle holder has no news, but its old watermark keeps dead slabs from being
released, and it cannot know of those. So the shard's answer says when it is waited for. Space now returns up to 6 s later if some holder is idle.
A process with an open slab or a read renews as often as before, so it can be paused for as long as before.

**What it costs elsewhere.** With 64 shards or more, a shard that had no chores is looked at every 2 to 4 s, so an expired file's space also returns that much later.
A shard that had few files to repack rests for up to 3.5 s, so that more share a round.

**Not built: quiescence,** as in CockroachDB and TiKV, where a group at rest sends no heartbeats and the nodes' own stand in for them. A node's groups already share their envelopes,
so it would save no wake-up, only the stepping of each group. It gains nothing under load, when no group is at rest. And a follower would have to find out by other
means that a node which is alive has stopped leading one group.

*Wrong guess:* that polling was most of the cost. Removing it gained a quarter. Renewals were the larger part, because each was alone in its fsyncs.
Nor is it Go's idle threads: `GOMAXPROCS=1` gained only a quarter (88 to 66), and the runtime's monitor thread, which no setting removes, had 7 of a meta node's 24 ms.

**A test that this upset.** `TestACopyThatWasNeverPutInPlaceIsReclaimed` failed once with "no copy was made". It counted all files on a store, and happened to look while the store
was replacing its witness file, so it saw `WITNESS.draft` too. It now counts copies only.
