# A removed meta node could drop the others from a roster, or end a node

**Found by** a review of the fix of [rollback-freezes-roster](rollback-freezes-roster.md).

**How it showed.** In an independent review, a meta node's thief answered a store in the seconds between its removal and the store's next poll. The store took a roster without any other meta node,
and ran on it for some seconds. Another answer made the store panic.

**Cause.** An answer that changes the meta nodes needs a poll first, but those that a delta leaves out count as unchanged. Only a heartbeat's first answer was completed from the known roster.
The others, and the one that replaces a lost roster, were taken as they came. And a delta without a roster was completed through a nil pointer.

**Fix.** A delta is taken only once it has been completed, and one without a roster is incomplete.

**Tests.** `TestARemovedMetaNodeCannotDropTheOthersFromARoster`.

**Cost.** None.
