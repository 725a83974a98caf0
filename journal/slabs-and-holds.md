# Slabs and holds

**Problem.** Small writes must share files on disk, those files are named from many shards, and a writer may wake after
any pause with a commit in its hand. Bytes must go when, and only when, nobody can need them.

The choices here were made on paper, and then checked by `model/slab.pml` and the simulation. None was benchmarked
against its alternative.

**How does a shard know that a slab is fenced?**

1. *A tombstone for each fenced slab.* Unbounded.
2. *Admit each slab in each shard before use,* and refuse whatever is not admitted. Bounded, but a new staging slab
   would wait for all shards, so one shard's election would stall all writes.
3. *The writer's lease lists its open slabs;* everything else that it has numbered is fenced. Chosen.

The first draft of 3 had a hole. A shard with no lease for a writer calls its slabs fenced, but the writer's very
first request for a lease may still be in the network. So a lease is opened with a ticket, a counter that rises
whenever the shard concludes anything from a lease's absence, and the writer reads its next serial only after it has
the ticket. `fence_beats_late_swap` plays this.

**Who may name a slab?** Staging slabs must be open to all shards, or batches would be a sixteenth of the size. A
repacker's slabs are for one shard. That makes the hard questions local: which chunks were committed (the rest is
punched out), and how much is alive. Uploads are open to all shards, because the file may be renamed while its body
streams in, and the body cannot be had twice.

**How does a shard find the files in a slab?** For staged chunks it does not need to: their files are in the repack
queue, and every pass moves all staged pieces. So an append writes no index key. Other chunks have one each.

**One write at a time for each slab.** With several in flight, a failed one leaves a hole below acknowledged bytes, and
scrub and repair would need a map of each copy. With one, every copy is a clean prefix, and the sealed length is simply
the highest end that any shard has committed. Concurrency comes from a few slabs side by side.

**Lifetimes delete nothing.** A hold's lifetime is rounded up and raised with the horizon, and `fsck` checks it. But
space comes back only when live bytes reach zero, through a committed expiry. A bug in rounding would show in `fsck`
and `layout`, and cost no data.
