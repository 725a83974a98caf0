# One key's reads took all of a meta node's views

**Found by** an outside test of fair shares.

**How it showed.** 400 clients of one key read long layouts through eight gateways. Another key's reads of such files got 429. With timeouts of a second, the busy key's own successes fell to zero.

**Cause.** A meta node had 256 views for all keys, and refused the next at once. A reader that gave up left its view open for ten seconds. A gateway also fetched layouts for readers that had hung up while they waited.

**Fix.** From protocol 12 on, a scan names its key. The views and the turns to answer are shared by key, and a scan waits up to five seconds for a view. A reader that gives up asks for an empty last page,
which closes the view on older nodes too. One that has left while it waited gets no turn.

**Tests.** `TestOneKeyDoesNotTakeAllViewsOfAMetaNode`, `TestNoLongLayoutIsFetchedForReadersThatLeftWhileTheyWaited`.

**Cost.** One key has 179 views of a node, not 256. A client that closes only its own half of the connection gets 429 if it had to wait for a turn.
