# A write that lacked racks blamed the metadata

**Found by** the simulation, [seed 9002691](../bugs-found-by-simulation.md). It was left then, and the review of 0742b95 listed it again.

**How it showed.** With two racks of three lost, a write failed, as it must. But its error said that the metadata service did
not answer, and named no rack.

**Cause.** A write reported its latest failure. When its time ran out, it asked for one more slab, and that call failed at
once for the same reason.

**Fix.** A call for a slab that the end of the write cuts short within two seconds does not count as a failure. The error
also names the racks in which no store is up.

**Tests.** `TestAWriteThatLacksRacksDoesNotBlameTheMetadata` in `gateway/files`.

**Cost.** None.
