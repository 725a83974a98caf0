# A made-up slab id ended the process that read it

**Found by** a failed run of `TestNonsenseEndsNoNode`.

**How it showed.** In `TestNonsenseEndsNoNode`, a thief of a repacker's identity committed a chunk in a slab of shard 10, in a cluster of one shard. The next repack of that file panicked.

**Cause.** A read asks whether a slab's home is down, and that indexed the shards with a part of the id.

**Fix.** A shard that does not exist is not down. The lookup then finds no such slab, as it did before reads searched the stores.

**Tests.** `TestAShardThatDoesNotExistIsNotDown`.

**Cost.** None.
