# Slabs during a shard's outage

## The problem

Any shard could name a staging or upload slab, and a slab closes only once all that may name it have fenced it. So while one shard was down, nothing that was
written to any other could be repaired until it had been repacked, and no staging slab was deleted. A large upload is usually never repacked.
`TestWhatIsWrittenWhileAnotherShardIsDownIsRepaired` waited in vain.

## The options

**Repair a slab that is still open.** A chunk is committed only after all three copies have it, so a copy that takes no more appends covers all that can be committed.
That fails if the copy's disk was rolled back: without the stopped shard's holds, nobody can tell that it is too short. Replacing the copy of a store that is merely down
could then delete the only whole one. To be safe, repair would have to add a fourth copy and drop none until the slab closes, which reaches into tallies, drains and fsck. It was not built.

**Exclude the shards that are down from new slabs.** This was chosen, as it changes no rule of sealing, repair or deletion. The record names the excluded shards before the first byte.
Each chunk carries the same list, and a shard that finds itself on it answers as for a fenced slab. The gateway already knows what to do then: it stages the bytes again.
An upload cannot be written again, so it never excludes the shard of its name. If the file lives in another shard, after a rename, and that one was down and returns before the commit, the upload fails and must be sent again.

The simulation catches a shard that ignores the list: it is one of the planted bugs, and 16 of the first 155 seeds failed with it.

That left the slabs that were open when the shard stopped, or were opened before their gateway had missed it for 4 s.

## The slabs that were already open

Closing did two jobs at once. It found the slab's length, which repair needs, and it found the slab's holders, which only deletion needs.
Both came from the shards' answers to the fence. So the length has to come from somewhere else. These sources were thought through, and only the last was built.

- *The shards that answer.* Their holds end too early if the stopped shard committed the last chunk, and sealing would cut that chunk off.
- *The stores.* The longest of three copies covers everything. But repair is needed just when one of them is gone, and then two old disks would
  make the seal cut the only whole copy when it returns. The longest copy may also end in a batch that the others never got.
- *The writer.* It commits only chunks that all three copies have acknowledged, so it knows the length exactly, and no disk can mislead it.

A gateway now reports the length to the slab's home shard when it leaves the slab. If a shard is silent, the slab closes at that length, and its record lists the
shards whose fences are missing. It is sealed, repaired and moved like any other. It is condemned only when those shards have fenced it and released what they hold, as before.
The price is one more small commit for each staging or upload slab.

`TestASlabThatWasOpenWhenAShardStoppedIsRepairedWithoutIt` failed under each of four faults that were put into the new code by hand. Two of them are now planted bugs
of the simulation, which caught them within 125 and 131 seeds.

*A mistake, and a wrong guess.* With the first version, 10 of 60 seeds left orphans. I blamed the uncommitted chunks that the writer's length includes, and
wrote a second seal to cut them off; the same seeds failed. The cause was a slab that excludes every shard: "no shard answered" was true of it, and so it never closed.
The second seal was dropped.

**What remains.** A slab whose record is in the stopped shard cannot be changed at all. And if its gateway dies before it has reported the length, a slab waits for every shard, as before.
