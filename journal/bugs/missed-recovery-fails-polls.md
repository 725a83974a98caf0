# A meta node that missed a recovery failed every node's polls (open for three meta nodes)

**How it showed.** An independent review found it by reading. A recovery of whole machines undoes the removal or revival of a meta node, and another meta node, which was down, remembers it.
While that one answers polls and cannot reach its peers, every poll fails, and after eight seconds all nodes stop serving.

**Cause.** [A poll](removed-meta-node-captures-new-nodes.md) passes only if the roster has every removal that a believed meta node knows of, and goes back to an older roster only for most of them.

**Fix.** An answer has its roster's version. A meta node is not heard if most of the unaccused ones have a later roster that lacks its news. Nodes that merely lag have an earlier one, and so outvote nobody. A poll that finds such a contradiction asks all meta nodes.

**Tests.** `TestAMetaNodeThatMissedARecoveryIsOutvoted`, `TestWhichRosterAPollLeaves`.

**Cost.** One field in the protocol.

**What remains.** With three meta nodes it is one against one, as the accused has no say: `TestOneOfThreeMetaNodesThatMissedARecoveryIsOutvoted` is expected to fail. The three answers are the very ones of a removed node's thief,
a meta node that has taken its forged roster, and the one that knows. To pass would believe that thief, so the node waits. Stopping the third meta node, or letting it reach a peer, ends that.
The runbook allows no backup from before a meta node's removal, and forbids starting a revived node's old machine.
