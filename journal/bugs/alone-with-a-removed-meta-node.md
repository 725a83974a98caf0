# A running node believes a removed meta node while it reaches no other

**How it showed.** An independent review removed a meta node while a gateway was cut off. Whoever had the removed identity then answered at its old
address, and the gateway reached no other meta node. It took that node's word for a commit.

**Cause.** A node learns of a removal from other meta nodes. Until it does, the removed one's certificate is as good as it was.

**Fix.** Only for a node that starts: it believes no meta node before [two have answered its poll](removed-meta-node-captures-new-nodes.md). For a running node this is open.
It could believe nobody once its polls have failed for a while, which was not built. That would shorten the time and not end it, unless each answer were confirmed by a second meta node.

**Tests.** `TestARunningGatewayAloneWithARemovedMetaNodeBelievesNoCommit` shows it, and is expected to fail. `TestAGatewayThatStartsAloneWithARemovedMetaNodeBelievesNoCommit` passes.

**Cost.** None beyond that of the polls.
