# A store can draw one copy of everything to itself

**How it showed.** One store of nine kept what it was given and reported that it held nothing. After an hour it had a copy of every slab, four times as much as an honest store. Whoever controls it can read those.

**Cause.** The rebalancing divides what is stored by each store's own report of its bytes and its room (`Balancer.weigh`).

**Fix.** None: this is open. The bytes could be checked against the shards' records, as a drain does. That gains nothing alone, because a store that claims a huge disk gets the same, and
says and does all that an honest store of that size would. Capping its size by the others' would leave an honest large disk unused, against the promise that stores even out.
A fix needs the operator to state each store's size, where the store cannot change it, together with a count of each store's bytes in the shards. Neither was built.

**Tests.** `TestAStoreThatClaimsToBeEmptyGetsNoMoreThanItsShare`, which is expected to fail.

**Cost.** None.
