# A body full of empty rules took 200 MB

**Found by** the review of 0742b95.

**How it showed.** An independent review had the admin of one bucket send 16 bodies of 4 MiB, each with 1.4 million empty rules.
The gateway took 3.5 GiB.

**Cause.** All rules were decoded and converted before they were counted, and no limit counted that memory.

**Fix.** Rules are decoded one by one, and the 1,001st gets 400. The relatives:

- Rules that a request holds, or answers with on either API, are charged to `requests`. So are long lists of keys and nodes, the
  status and the records.
- Each change of a bucket gets a copy of the roster, and sends all rules, up to 1.3 MB, to every shard. A dozen at once overflowed
  the shards' queues. Changes now take turns, by key, and weigh what the roster does.
- Each request that asks the root group about a bucket may get a copy too. At most 64 ask at once. The gateway's own lookups of
  keys do not wait for them.
- At most 64 statuses and 4 fscks are made at once.

**Tests.** `TestRulesAreCountedAsTheyAreDecoded` and `TestUnreadAnswersWithRulesAreCharged` in test/attacks;
`TestLongChangesOfRulesDoNotOverflowTheShardsQueues` and `TestFewRequestsFetchTheRosterAtOnce`.

**Cost.** A change of a bucket may wait up to 30 s for its turn, and then gets 429. A key that leaves many long answers unread
gets 429 sooner.

**Review.** The reproduction passes. Requests about keys and nodes still took no turns: 500 at once held 500 answers of the root group. Now every fetch and
every change of the roster takes one, except a heartbeat's. The operator and the node itself have 64 turns that no access key can take (`TestFewOfTheOperatorsCallsHoldARosterAtOnce`).
