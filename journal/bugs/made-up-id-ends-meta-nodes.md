# A made-up id ended every leader of a shard

**Found by** a failed run of `TestNonsenseEndsNoNode`.

**How it showed.** `TestNonsenseEndsNoNode` failed once other changes had shifted its random draws: after nonsense with a repacker's certificate, a meta node panicked as it delivered a shard's outbox.

**Cause.** An id names its shard. A shard put a message for a shard that does not exist into its outbox, and each leader then used that number as an index.

**Fix.** `Shard.notify` drops such a message.

**Tests.** `TestNonsenseEndsNoNode`, as long as its draws meet the case.

**Cost.** None.
