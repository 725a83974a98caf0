# `quarry up` with an old `authority.json` left out the nodes added since

- **Found by** an outside test of the operator's commands, by reading.
- **It showed** on real processes: an added gateway was not started, and vanished from `cluster.json`. An added store or meta node would have stayed down with its data.
- **Cause:** `quarry up` started the authority's members. It cannot ask the cluster first, which may need the missing nodes to start.
- **Fix:** it learns of the cluster's identities in its folder before it starts any.
- **Cost:** none.
- **Test:** `TestUpStartsNodesThatAnOldAuthorityLacks`.
