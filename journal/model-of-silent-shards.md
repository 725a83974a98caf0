# A model of closing a slab while a shard is silent

[A slab can close without a shard](slabs-during-an-outage.md), at the length that its writer reported. `model/slab.pml` knew neither lengths nor silence:
a shard's fence and its place in the slab's record were one step. So the rule, on which both sealing and deletion now rest, was checked only by tests and the simulation.

With `-DSILENCES`, the model now closes a slab as `reclaim` and `catalog` do. A process asks the shards, one after another, and commits their answers later.
There are two such processes, so that a former leader's command can arrive after the slab has closed, or has been deleted.
The number of unanswered fences is bounded. Otherwise the model would never come to rest, and the check for orphans could not fail.

| bounds: one new slab, two commits, two silences | states | result |
|---|---|---|
| with the old slab in which the other runs begin | over 31 million | ran out of its 4 GB |
| without it (chosen; that slab is closed already) | 15 million, 2.1 GB | no error |

The model found no fault in the rules. Each of four rules, when taken out, gives a file that has lost its bytes ([the list](../model/README.md)).
Shards that a slab excludes are still not modelled; a planted bug of the simulation covers them.
