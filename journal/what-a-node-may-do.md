# What a node may do

**The problem.** Nodes asked of each other only that the cluster's authority had signed their certificates. The certificate of a store
that had been removed read users' bytes, deleted every slab, and brought a revoked key back as an admin's.
`TestStolenCertificatesHarmNothingUnderLoad` repeats that attack on real processes, and fails when the guard is taken out.

## Where the check stands

The transport is about to be replaced, so it only proves who is at the other end. The rules are one table in a package of their own, wrapped
around a node's handlers. We did not put each rule beside its handler: a handler without a check would then be open, and no one page would say what a store can do.
The check runs at every call and not at the handshake, so nobody has to find and close the connections of a removed node.

The rules read single fields from the encoded request. Decoding a batch of appends a second time would have been easier to read, but
in `BenchmarkAppends` it takes 0.9 to 1.2 µs and nine allocations an append. The whole guard takes 0.27 µs an append on the leader, and 0.2 µs a call on a store.

## What reading the code turned up besides

- **Any node could hand out a roster.** A node that had lost the root group asked a random peer, and adopted its roster if the version was higher.
  So one store could have given the gateways an admin key, or told every node that it was removed. Now a peer only says where the meta nodes are,
  and the roster comes from a certificate with that role. For the same reason, only a meta node's refusal makes a node end.
- **Gateways and repackers told shards which stores are barred,** and the highest version stood. One command could have barred every store
  for good. They now ask the shard's leader to look it up.
- **A heartbeat becomes a Raft command,** with whatever unknown fields it has. Once replicas [halt at those](halting-at-the-unknown.md), a store could
  have halted the root group. So every request is checked against its schema, not only proposals.
- **A lease's holder was a random number,** which tied it to no node. Its lowest 16 bits are now the node's id. The other way was to record the owner
  in the lease, which would have put a lookup and the caller's name into each command of the log.

## Stores that read from stores

Repair has one store read from others. We considered a ticket signed by the meta node, which the reader would show, and letting the source ask the
home shard whether the reader has a pending copy. The first needs signatures that the simulation lacks. The second costs a query for each block, or a cache.
The meta node already calls each source to seal it, so it now also grants the reader that one copy for two minutes. A source that restarts forgets this, and the
repair is tried again.

## Calling the right node

A first idea was to look up in the roster who should be at an address. But a node announces its own address. A store could claim another's, and then
either receive its bytes or, if the ambiguity were refused, cut it off. So every call names its node, and the transport compares that with the certificate.

## Nonsense that fits the schema

`TestNonsenseEndsNoNode` has each role send generated requests, and sound commands with a field or two spoilt. We expected trouble from the repacker's swap, and 120 seeds
found none there, nor from a store. A gateway's nonsense crashed other gateways in 14 of 120 seeds. Once the test also began links, all 40 seeds of a run crashed a node,
7 of them the meta node. The cause was the same each time: a lock or a decision stored an id whose shard does not exist, and whoever
met it later indexed a table with that shard. Four rules now keep such ids out, and 150 seeds pass. The test has one shard, and does not reach the assembly of uploads.

## What is left

A repacker can still spoil any file, as the state machine cannot tell whether a swap's bytes are the old ones. A gateway's key seed outlives its removal.
A node that the roster has never heard of is let in by its role, because it may have joined a moment ago. [docs/security.md](../docs/security.md) lists these.
