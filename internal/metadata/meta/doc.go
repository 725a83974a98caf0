// Package meta is the metadata node and its client. The server runs the shards'
// catalogs and the roster as replicated state machines on Raft groups, and the failure detector.
// The client finds their leaders, batches what it sends them, sheds load, and retries.
//
// # Overload
//
// A timeout cannot tell a dead leader from a slow one, and sending a request again makes a slow one slower. So while
// an answer is late, the caller probes: it asks whether the leader is still working on the request. It gives up only
// after 1.5 s without a yes. If a request does arrive twice, the leader recognizes it by its number.
//
// Load beyond a shard's speed is shed by how long requests have waited, as in CoDel, both at the leader and in each
// caller's queue. Lease renewals and new slabs are never shed, because all reads and writes depend on them.
//
// Short queries (lookups) are answered at once, and share one ReadIndex round. Long ones, such as listings, long
// layouts and the queries of background jobs, take turns on about half of the node's cores. A lookup that turns out
// to be long is sent back, and asked again as a long query.
//
//   - A request gets 503 if its one commit takes the shard over 30 s, or if the meta node is too starved to stay
//     leader.
//   - Every query reads a bounded number of records, and its answer has at most about 1 MiB. A meta node answers up
//     to 128 batches of lookups at once, and between 3 and 16 long queries, depending on its cores. It holds up to
//     65,536 waits for a file to change, and 256 long layouts that are being read. It refuses requests beyond that.
//   - When four or more meta nodes all run at their limit, a sound one may be taken for slow, and lead nothing for
//     two minutes. In simulation that cost 20 to 38 % of the throughput.
//
// # Heartbeats
//
// A node's identity is its certificate and its settings. It is issued from the cluster's authority, a file that the
// operator keeps and no node needs. The node joins the roster with its first heartbeat, unless another identity has
// had the same name or id. It saves the roster with its identity, and if that copy is too old it asks any peer where
// the meta nodes are.
//
// Every node sends a heartbeat each second to one of the meta nodes, which relays it to the root group's leader in a
// batch and returns the answer. A node that gets no answer calls the leader directly. Each term of a leader counts
// silences afresh.
//
// A node that cannot reach a group's leader, though a follower still names it, sends that leader's requests through
// the follower until the direct way works again. The follower checks them by the sender's role, and both refuse a
// removed sender.
//
// # Removed meta nodes
//
//   - A node that is cut off from the root group does not learn of the removal until it is back in touch. A store
//     that was down during the removal makes its callers wait for its first roster, but for a second at most, because
//     reads must not depend on the root group.
//   - A removed meta node cannot hide its removal from a node that was down, was cut off or is added later, whatever
//     it answers at its old address. Each node asks the meta nodes about each other when it starts, and every five
//     seconds, and needs the word of two that nobody calls removed. Until it has that, and when it has not had it for
//     eight seconds, it believes no meta node's answer, and a store takes no orders. (A meta node waits for it for a
//     second at most. Where the root group has one replica, that one's word counts.) A node that has been away, or
//     misses a replica of the root group, also asks five stores. Most of them, and at least two, can stand in for the
//     second meta node or expose one that has left, if they reach two themselves. They are taken from each rack in
//     turn. They may have been removed too, so their objection ends if the stores that the meta nodes list speak for
//     those. The stores' silence is no consent. A node that has been away and reaches only two meta nodes asks them
//     nothing about files, and deletes no copy for them, until those stores speak for the two.
//   - A removal protects a node once that has heard of it. Until then, thieves of removed meta nodes send it the same
//     bytes as the true nodes would, and can give it false metadata. So after the theft of a meta node, replace the
//     nodes that missed its removal. It takes three stolen identities, or two for a false roster or if most of the
//     five stores missed the removal too. One is enough if the victim is a meta node, or last polled under eight
//     seconds ago; if the root group had one replica; or if the thief also has most of those stores.
//   - A removed node can still ask any node for the meta nodes' addresses. That is how it finds them, and it ends
//     when two have refused it.
//   - "quarry node revive" ends the node's earlier certificates in the same way, once the root group has recorded the
//     new one. Until then, a node calls the revived one at the address that it announces, if a later certificate than
//     the roster's answers there, and none at the old address. It is polled like any other.
//
// # Whom a recovery believes
//
// Only "quarry recover" asks the other nodes which keys and nodes have been ended. Stores and repackers keep that
// encrypted and signed by the meta nodes, so one is enough, and it can neither read it nor make it up. Without that
// seal, it takes two stores to say that a node was removed, or one and the operator. Meta nodes that have gone back
// to before the end of a meta certificate cannot open it. For them a second seal has only the ids of the keys, and
// the public prefixes. The ended node can read and make that one. So with a store's certificate too, its thief can
// have a recovery end keys and close prefixes, unless all other stores agree on a later seal. It lets nobody in. It
// believes no gateway that is said to have been removed, none about a meta node, and no store that a seal calls
// removed. It also asks the nodes that have joined since its folder was copied, except for meta nodes.
package meta
