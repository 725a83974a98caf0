# Two removed meta nodes can vouch for each other (open)

**How it showed.** An independent review removed two meta nodes while a gateway was cut off, and then let it reach only their thieves. It took their word for a commit.

**Cause.** A node [believes two meta nodes](removed-meta-node-captures-new-nodes.md) that nobody calls removed. A meta node counts itself as one, and takes Raft messages a second after its start whatever its poll says.
Where the root group had one replica, one is enough. A poll that has passed counts for eight seconds.

**Attempt.** Polls were made to ask all known meta nodes after an absence, and a node that hears only one now waits. That leaves a node that hears only the thieves. All that it sees is what it would see
of a healthy group of three with one node down, which must go on serving. The same holds for a meta node and one peer, and for a single replica. Only certificates that expire, and that a living cluster renews, would tell the two apart,
and then a cluster that was switched off for long could not start. Polling more often would narrow the eight seconds, but a busy machine would then stop nodes whose polls come late.

**Tests.** `TestAGatewayAloneWithTwoRemovedMetaNodesBelievesNoCommit`, expected to fail.
