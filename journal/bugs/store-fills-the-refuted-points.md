# A store could fill a meta node's list of refuted points

**Found by** a tester's reading, and then shown in the simulation.

**How it showed.** The thief of a store named a made-up point as acknowledged in a query, and the shard's leader saved it in `REFUTED`.
That file keeps the last 4,096, so he could push out the true ones, which keep a forked log from starting once the log itself is gone.

**Cause.** The policy let any role fill in that field, which has no seal.

**Fix.** A store's query that names an acknowledged change is refused. A store proposes nothing, so an honest one never has any.
Gateways and repackers need the field, and their thieves can spoil every file anyway.

**Test.** `TestAStoreCannotNameAChangeAsAcknowledged`.

**Cost.** None.
