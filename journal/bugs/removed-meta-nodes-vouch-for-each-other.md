# Two removed meta nodes can vouch for each other (open for three, and for a single replica)

**Found by** a review of the fix of [removed-meta-node-captures-new-nodes](removed-meta-node-captures-new-nodes.md).

**How it showed.** An independent review removed two meta nodes while a gateway was cut off, and then let it reach only their thieves, and the stores. It took the thieves' word for a commit.

**Cause.** A node [believes two meta nodes](removed-meta-node-captures-new-nodes.md) that nobody calls removed, and asked no other role. A meta node counts itself as one, and takes Raft messages a second after its start whatever its poll says.
Where the root group had one replica, one is enough. A poll that has passed counts for eight seconds.

**Fix.** A poll also asks five stores, if the node has been away, a replica of the root group is silent, or there is only one (`meta/vetting_stores.go`). It fails if most of them, and at least two, call one of its meta nodes removed.
A store counts only while its own last poll holds, and only if that had enough meta nodes. So one that is behind says nothing, and stores cannot keep each other's word alive.

The same stores can stand in for the second meta node. A node that reached only one had served nothing since the earlier fix. It now goes on, and its poll lapses when theirs do, so the eight seconds have not grown.

**Tests.** `TestAGatewayAloneWithTwoRemovedMetaNodesBelievesNoCommit`, `TestAGatewayAloneWithTheRemovedOnlyReplicaBelievesNoCommit`, `TestAGatewayThatReachesOneMetaNodeGoesOnServing` (beside a store that lies),
`TestOneStoreCannotVouchForARemovedMetaNode`, `TestStoresThatAllReachOneMetaNodeDoNotVouchForEachOther`.

**Cost.** Five more small calls for each such poll, which takes up to 0.3 s longer if the stores are silent. A node that reaches one meta node polls every second or two. Two fields in the protocol.
The thief of most of those five stores can stop a node that asks them, or vouch to it for one removed meta node.

**Silence is no consent.** The stores could only object, so whoever also kept them from the node was believed. This entry once called that unfixable: a gateway that is cut off with two true meta nodes receives the same bytes, and was to go on serving.
But it can serve no byte without stores, and the metadata needs its panel anyway. So a node that has been away, and hears only two meta nodes, now needs most of its five stores to vouch for them, once (`meta/vetting_return.go`).
Until then a gateway or repacker sends them no command or query, and a store takes no order to delete, seal or fetch. Rosters, a recovery and the stores' work as witnesses are exempt, or a cluster that had lost a meta node and its panel could never be mended.
It costs five small calls on such a return, and a gateway that starts while a meta node and most of those stores are down serves no listing.
`TestAGatewayThatReachesNobodyButTwoRemovedMetaNodesBelievesNoCommit`, `TestAStoreThatReachesNobodyButTwoRemovedMetaNodesDeletesNothing`.

**What remains.** `TestAGatewayThatReachesNobodyButTheRemovedOnlyReplicaBelievesNoCommit` is expected to fail. To demand the stores' word at every start would end that case and the one of three thieves, but a cluster that has one store left could then not be read at all.
No rule ends all cases. Whichever nodes suffice for a returning node may all have been removed while it was away, and their thieves, who have their keys and disks, send the same bytes.
Certificates that expire would let a clock cut nodes off, and a cluster that was switched off for long could not start.

Some of it is a choice of cost. A node asks five stores and not all. A running node that was never away does not ask them while all three replicas answer, which takes three thieves. Polling more often would narrow the eight seconds,
but a busy machine would then stop nodes whose polls come late. A meta node takes Raft messages unvetted because the others may need its vote to answer at all.

**Review.** The fix gave removed stores a power that they had not had. A node that was down, or is new and knows only the founders, asked the stores of its old roster. Two thieves of removed ones failed all its polls, so it never
learnt of their removal (`TestRemovedStoresStopNoNodeThatMissedTheirRemoval`). Now an objection ends if most of five stores from the meta nodes' own roster vouch for them. Thieves of meta nodes can list what they like, but need two stores' certificates
for that (`TestOneStoreSilencesNoObjectionAgainstRemovedMetaNodes`). Also, the five were neighbours by name, and so often on one host. They are now taken from each rack in turn (`TestTheStoresOfOneRackStopNoNode`).

Two exposures were kept. The thief of one removed meta node and of two or three stores, even removed ones, deceives a node that is cut off from all true meta nodes; that node receives what it would from one true meta node and true stores.
And the thief of most of the five, while they are members, stops the nodes that ask them, for as long as those stores answer. That is two of a cluster's three stores, or stores in two racks of three, who hold two copies of many files anyway.
Before, two removed meta nodes alone got a wrong answer believed, and a node that reached one meta node stopped.

On real processes, a gateway that reached one of three meta nodes stalled once for 3 s, also after a restart, and then wrote as fast as before. With one of four stores paused as well, one of two runs took seconds for each write until the gateway was restarted; that was [a detour that it never found](second-detour-is-never-found.md).
