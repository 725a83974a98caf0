# The commit of a very long body was refused while many other shards were down

**Found by** the review of 0742b95, which expected it at a large size and listed it as [a suspicion](../suspicions.md).

**How it showed.** By calculation: 262,144 chunks with over about 30 excluded shards each exceed the 28 MiB of a command. The upload then failed after its last byte.

**Cause.** Each chunk carried the whole list of the shards that its slab excludes. A shard only looks for itself in it.

**Fix.** A command lists no shard but the one that it goes to (`NewChunk.For`).

**Tests.** `TestACommitDoesNotListTheOtherShardsThatAreDown`. `TestTheCommitOfTheLongestBodyFits` now has 200 excluded shards instead of 16.

**Cost.** None.

**Review.** Each of the three places that send a change makes it anew for the shard that gets it, also after a redirect, and a link or a rename moves no chunk. No test of the gateway, the shard or the chunks failed if a
shard's own exclusion was left out too, which would lose data. `TestAShardThatComesBackTakesNoChunkOfASlabThatLeftItOut` does.
