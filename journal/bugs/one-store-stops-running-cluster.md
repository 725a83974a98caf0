# A store's certificate stopped all metadata of a running cluster

**Found by** the review of 0742b95.

**How it showed.** Someone with a store's identity answered the meta nodes with points of another founding. All groups stepped down and elected
nobody, so the store could not be removed either. A claim of many recoveries disabled `quarry recover`.

**Cause.** One store's objection stops the metadata, and a point was only a few numbers that anyone could make up.

**Fix.** Meta nodes seal each point with an HMAC, whose key only their identities have. The store keeps the seal with the point. An answer with a point
that is not sealed counts as no answer. Who may object is unchanged, so old metadata is stopped as before. Ignoring a store that has already followed the timeline
would not do: a thief can claim a restart, and an honest store that returns with its real disk looks the same.

A true objection from a store that the operator cannot stop ends with a file `excluded-stores` in the meta nodes' identities. That needs no root group.

**Tests.** `TestAStoreCannotMakeUpAnObjection`, `TestAStoreCanBeExcludedWithoutTheRootGroup`, and `TestALyingWitnessCannotStopARunningCluster` on real processes.

**Cost.** Format: 18 bytes more for each group in a store's `WITNESS`, and `witness_key` in a meta node's identity (data format 7, identity format 3). Protocol: `Point.seal`.
One HMAC for each point that is sent or received. Changes and reads wait for the stores, so that is on their path, and grows with the number of shards.

**What remains.** The key is derived from the authority's and is never changed. Whoever has both a meta node's identity, even a removed one, and that of a member store
[can forge a point](removed-meta-node-seals-objections.md), and `excluded-stores` is then the remedy. Gateways' points are not sealed; a gateway can do all that an admin can.

**Review.** An independent review looked for honest points that would now count as forged, and found none. A folder of another cluster is refused by its `FORMAT` before its points are read.
Another founding under the same authority, a revived or added meta node and every copy of the authority have the same key. An excluded store may still be among those that are told of a change,
but a restart then needs a majority without it, which includes another that was told. Checking an answer took 9 allocations and a new HMAC for each point; all its points now share one.
A claimed rack could still stop all writes; see stolen-store-vetoes-its-removal.
