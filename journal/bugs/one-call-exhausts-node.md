# A store or a removed node could run a node out of memory

**Found by** the review of 0742b95.

**How it showed.** One `meta.ask` with four million empty queries took a meta node to 2.4 GB. Each connection of a removed node held 64 MiB with a record that never ended.

**Cause.** Nothing bounded the queries of a call or the connections of a peer, and the bounds of a connection were sized for a gateway.

**Fix.** The policy refuses empty queries, more queries or slab ids than a client sends, and a store's read of more than a block. The transport restricts stores and
removed nodes: 12 connections, records of 1 MiB, and one budget for the calls and one for the waiting replies of all their connections. A request counts 64 times its length,
for what decoding makes of it. Answers are bounded before they are decoded; see store-answer-crashes-gateway.

**Tests.** `TestAPeerCannotExhaustANodesMemory`, `TestAStoreCannotAskMoreThanAClientDoes`, rpc/peers_test.go.

**Cost.** One more pass over the fields of each `meta.ask`. A store's call beyond the bounds is turned away as busy.

**What remains.** Such a peer can still keep cores busy. Gateways and repackers are not restricted while they are members: both can spoil any file.

**Review.** An independent review worked out, from the code, what an honest store asks for. With 256 shards, its sweep and its search for reservations together weigh about 70 of the 128 MiB at one meta node. A million copies
make more pages, not longer ones. A repair reads one block of just over 2 MiB from each source, however many sources or gaps there are. It has five connections to a node, however many stores there are. Its check for rot can take all of its eight turns at
another store for 15 s, which may cost a repair from that store one try. A flood of heartbeats on real processes is in stolen-store-vetoes-its-removal.
