# A removed meta node kept its power over nodes that had missed its removal

**Found by** the review of 0742b95.

**How it showed.** An independent review removed a founding meta node, and had its host go on answering with a roster of a high version. A store that had been down, and every node that was added later,
took that roster and ignored all true ones. Such a store deleted on the removed node's word, and such a gateway let a revoked key in.

**Cause.** A node asked one meta node for the roster, and believed it. So it could depend on the removed node to hear of that node's removal. The same held for a node that had been cut off, and for one
whose heartbeats the removed node relayed, where "nothing new" was lie enough. One refusal by the removed node also made a node end.

**Fix.** Every node polls the meta nodes about each other (`meta/vetting.go`): before it believes any roster, before it accepts a change among the meta nodes, after a pause, and every five seconds.
Two must answer that nobody calls removed or revived. If they accuse each other, the one with the most accusers is dropped first, and a tie is no answer. A node that so learns of a removal takes
the accuser's roster, even an older one if most voices have that news. A store obeys no meta node before its first poll has passed, and a node ends only when two meta nodes have refused it.
A new identity also names the founders that were removed or revived, and those are never called.

**Tests.** `TestARemovedMetaNodeHasNoPowerOverNodesThatStartLater` on real processes. `TestAStoreThatMissedTheRemovalOfAMetaNodeIsNotCapturedByIt` tries four lies on a store that was down, was cut off,
or starts with only the thief in reach. `TestAMetaNodeThatMissedARemovalTakesNoRaftMessageFromTheRemovedOne`.

**Cost.** Each node makes one small call to each replica of the root group every five seconds. A start takes 0.1 s longer while one of them is silent. A node that reaches only one meta node, and too few stores that can vouch for it,
believes none of its answers after a start, or after eight seconds, and such a store takes no orders. A field in the protocol, and one in `node.json`.

**What remains.** The known issue [removed-meta-nodes-vouch-for-each-other](removed-meta-nodes-vouch-for-each-other.md).

**Review.** An independent review found four holes, and closed them.

- Only answers about the roster were vetted. A gateway that started with only the thief in reach took its word for a commit. Now all answers are
  (`TestAGatewayThatStartsAloneWithARemovedMetaNodeBelievesNoCommit`). So a gateway that starts needs a second word to serve anything.
- A running node went on believing a thief for as long as it reached nobody else. It now waits once no poll has passed for eight seconds (`TestARunningGatewayAloneWithARemovedMetaNodeBelievesNoCommit`).
- One meta node that had missed a recovery, and remembered a removal which that had given up, sent every node back to its older roster. Going back now takes most of the voices.
- A poll asked only the root group's replicas, so two thieves, or one where there was one replica, were believed while meta nodes that knew better were in reach.
  The first poll after a start or an absence now asks all, as does each where there is one replica. `TestWhichRosterAPollLeaves` has these two.

Any shard that works has two live meta nodes, so the root group is still not needed (`TestNodesThatRestartWithoutTheRootGroupServeTheOtherShards`).

A second review cut off each pair of five meta nodes, and a gateway from all but one, and commits went on or resumed. By reading, it found [one more bug](missed-recovery-fails-polls.md).
