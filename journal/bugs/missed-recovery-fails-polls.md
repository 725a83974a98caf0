# A meta node that missed a recovery failed every node's polls

**Found by** a review of the fix of [removed-meta-node-captures-new-nodes](removed-meta-node-captures-new-nodes.md), by reading.

**How it showed.** An independent review found it by reading. A recovery of whole machines undoes the removal or revival of a meta node, and another meta node, which was down, remembers it.
While that one answers polls and cannot reach its peers, every poll fails, and after eight seconds all nodes stop serving.

**Cause.** [A poll](removed-meta-node-captures-new-nodes.md) passes only if the roster has every removal that a believed meta node knows of, and goes back to an older roster only for most of them.

**Fix.** An answer has its roster's version. A meta node is not heard if most of the unaccused ones have a later roster that lacks its news. Nodes that merely lag have an earlier one, and so outvote nobody. A poll that finds such a contradiction asks all meta nodes.
With three of them it is one against one, as the accused has no say, and the answers are the very ones of a thief, a meta node with its forged roster, and the one that knows. Five stores then decide, by the same rule.

**Tests.** `TestAMetaNodeThatMissedARecoveryIsOutvoted`, `TestWhichRosterAPollLeaves`.

**Cost.** One field in the protocol.

**What remains.** If it is one against one and most of those stores are out of reach too, the node waits, as it cannot tell a recovery from a forgery. Stopping the meta node that missed the recovery ends that.
The runbook allows no backup from before a meta node's removal, and forbids starting a revived node's old machine.

**Review.** An independent review tried it on real processes, with seven meta nodes. One was removed, all other machines were restored to before that and recovered, and the one that had been down came back cut off from its peers.
Without the fix, a restarted gateway answered 503. With it, the gateway wrote again within two seconds. When it reached only that node, the accused and one other, the root group answered it too.
If the root group needed no recovery, as nothing had changed it, the node that was left out has the later roster, and stores and gateways take that one. The runbook forbids such a restore.
