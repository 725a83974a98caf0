# A write that lacked racks blamed the metadata

**How it showed.** With two racks of three lost, a write failed, as it must. But its error said that the metadata service did
not answer, and named no rack.

**Cause.** A write reported its latest failure. When its time ran out, it asked for one more slab, and that call failed at
once for the same reason.

**Fix.** A call for a slab that the end of the write cuts short within two seconds does not count as a failure. The error
also names the racks in which no store is up.

**Tests.** `TestAWriteThatLacksRacksDoesNotBlameTheMetadata` in `gateway/files`.

**Cost.** None.
