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

What remains are the slabs that were open when the shard stopped, or were opened before their gateway had missed it for 4 s. Their number no longer grows with the outage.
