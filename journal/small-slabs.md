# Merging small slabs

**The problem.** A pack slab belongs to one shard, and its writer leaves it after 30 s. So five puts of 4 KiB a second, over 64 shards, left a slab of 13 KB
for nearly each file. That would be 400,000 slabs a day, each a record, three files and an entry in every scrub. The number followed the time, not the bytes.

| option | why not, or why |
|---|---|
| Keep a small slab open for longer | An open slab cannot be repaired, and the ten minutes for orphans rest on its age |
| One pack slab for all shards | Every shard would have to fence it, and the gaps of refused swaps could not be punched out. It still makes 2,880 a day |
| A queue of small slabs in the shard | It changes what is on disk, and old slabs would need a migration |
| Queue the slabs' files, as for a sparse slab | The repacker sorts its output by each file's class. Two slabs could become two again, for ever |
| **The repacker surveys the holds, and moves files into a slab of the merge's own** | It needs one query and no new state. A merge always leaves fewer slabs, and old clusters heal by themselves |

**Finding them.** A shard's ids rise, so a survey looks only behind the id that was newest a few minutes ago. It does so every 20 s while the shard has repacks,
and goes through all holds at a repacker's start and once an hour. An idle shard costs nothing in between.

**What is small.** Under 1 MiB, which no upload is. With 2 or 4 MiB, every put of that size would be written twice. A chunk counts 512 bytes more, since a writer also leaves a slab at 4,096
chunks: a full slab of tiny files would otherwise be merged for ever. Compressed bytes count at least an eighth of their plain length, since a range of 8 MiB gets a slab of its own in any case.

**When.** Merging at each new slab would rewrite a byte for each doubling, and mostly move tails of logs that are about to be merged anyway. So twelve gather first, unless the shard has gone quiet.
The lightest are merged, as long as the heaviest of them is at most twice the others together. What stays grows threefold from slab to slab.

**What cannot be moved.** A slab with a lost frame never empties, and would have its neighbours rewritten at each survey. After three tries it is left out until the next hourly survey.

**The result.** The same puts for eight minutes, on real processes: 2,400 files lay in 607 slabs when the puts stopped, where the count had begun to level off, and in 86 three minutes later.
A million files of one byte lay in 307 slabs, which were rightly left alone.

**Under faults.** A run of the simulation is too short for many merges. So it was also built with a survey every 3 s, slabs of 4 s, and a merge of any two: 400 seeds made 4,382 merges, and passed.
