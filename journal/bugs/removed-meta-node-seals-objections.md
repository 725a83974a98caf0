# A removed meta node's key still seals objections (open)

**Found by** an independent review, by reading.

**How it showed.** An independent review found it by reading, and a test confirms it. With the identities of a removed meta node and of a store that is a member, a thief seals a point of another timeline. All groups stop. Nothing is lost.

**Cause.** [The seals](one-store-stops-running-cluster.md) have one key for the cluster's life.

**Attempt.** The roster's salt, which changes when a meta node is removed, was added to the key. The forgery then counts as no answer, and the test passes. But so does the point of every honest store that was down during the removal,
and `TestAStoreThatKnowsBetterIsHeardAfterItsSealersRemoval` fails: old metadata goes on beside a store that knows better. That is a wrong answer in the place of a wait, so it was not kept.

**Why no key helps.** In that test, old metadata starts while a store is down, the operator removes the meta node that had sealed that store's points, and the store returns. The metadata must stop. The thief has all that this meta node had,
and so can send the very same bytes after a silence of the same length. That holds for a key that rotates, and for a signature of each node's own. Only a seal by two meta nodes on each point would tell the two apart, until two are removed,
and every acknowledged change would wait for that second one.

**Nor does the store's past help.** One might refuse the old key from a store that has answered without objection since the removal, which would stop the thief of the marked test. But an honest store does that too,
if its machine went back with the meta nodes' and the operator later gives it its newest folder. Old metadata would then go on beside a store that knows better, so this was not built.

**The remedy** needs no running group: the status names the store, and `excluded-stores` silences it.

**Tests.** `TestARemovedMetaNodesKeySealsNoObjection`, expected to fail. `TestExcludingAStoreEndsWhatARemovedMetaNodesKeyCanDo`, `TestAStoreThatKnowsBetterIsHeardAfterItsSealersRemoval`.
