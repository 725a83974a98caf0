# The first write through a distant gateway counts as stalled

**Found by** the test of [a related fix](waiting-write-is-refused-beside-renames.md). It is open, and no fix has been tried.

**How it showed.** In simulation, a gateway 300 ms from the meta nodes had been idle for three minutes. Its next put of a busy name got 503. After any other put it succeeded.

**Cause.** Two round trips passed before its bytes were staged, and counted as one step of 1.2 s. The stager gets its slab for many requests at once, and reports to none of them.

`TestLostRacesDoNotMakeADistantWriterLate` passed at first, and failed once another change had shifted its history. A rename's one call to the name's previous shards took 1.21 s, or two round trips. A redirect to the leader would explain that, but was not shown. The test is unchanged, and marked.

**Tests.** That one and `TestOpeningASlabDoesNotMakeADistantWriterLate` are expected to fail.
