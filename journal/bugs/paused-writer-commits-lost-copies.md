# A writer that paused before its commit committed chunks whose copies were all gone

**Found by** a tester of the core, on real processes.

**How it showed.** A repacker stood still for eight seconds between its write and its swap, while the three stores got empty disks in turn,
each after repair had finished. The swap then replaced a sound file by a chunk with no copy. A gateway's append got 200 in the same way.

**Cause.** Repair judged an open slab by what was committed. So it overlooked a slab that no shard held yet, and an old disk that
lacked only the uncommitted end of a held one. The check at the end of a long body did not help against a pause after it, and no check by the writer can.

**Fix.** The shard refuses such commits. A scan doubts every open slab with a copy that has vanished, or whose store has restarted or is lost.
The record has its stores' incarnations, which tells an emptied store from one that still awaits the first byte.

- A staging or pack slab, striped or not, has its fences forced. The append, repack or rescue starts over.
- A fence would fail a long body or part, of which the gateway has no other copy. So the shards note a `DemandCheck` in the writer's lease, and
  refuse the commit until it names that demand. The gateway then checks all copies again, and rewrites what lacks one.
- The scan looks at those slabs again afterwards, as a commit may have come first. Until all shards have agreed, and while a store does not answer for an open slab, the status counts it as under-replicated.

**Tests.** `late_commit_test.go` in `maintenance/repair`: a swap, an append and a long body, on empty and on old disks, and a store that does not answer.

**Cost.** One more command, outcome and some fields in the protocol. After any restart of a store, the appends and repacks that were about to commit to its open slabs are
written again, and a long body takes one more commit and one more round of calls.

**Limit.** Like repair, this needs a scan between two losses, and so the slab's home shard. It is the status that says when the next disk may go: fsck counts only what is committed.

**Simulation.** The fix gives the seeds new histories. Seed 15 of `TestSeeds` now passes the [limit on steps](simulation-storms.md), with 120,145 of 120,000, where it took 114,131 before.
No scan doubted a slab in the run of it that was traced, and with the limit lifted it passes every other check. In one earlier run seed 27 of `TestReshaping` passed the limit too, with no scan in the last 27 s.
