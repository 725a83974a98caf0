# An ingest regroups the records of two links

**Found by** trying [a suspicion](../suspicions/order.md) on a real cluster.

**How it showed.** Records for the names a, b, a, b, both links to one file, were stored as a, a, b, b.

**Cause.** The gateway gathers each name's records into one append, and does not know which names share a file.

**An attempt** looked up all names of a request, and sent the records of each file through its first name. The marked test passed.
But a keyed retry after b had been deleted stored b's records a second time, and got 503, as its append to a was now another under the same key.

**Open.** The request's routing could keep what the first attempt found. That was not built. A retry would then send b's records to whichever file has the name a by then, as would a first attempt beside a rotation.
Records in a wrong file are worse than regrouped ones. Sending each run of records under its own name avoids that, but takes one commit after another for up to a million runs, and a file's records would no longer land together.
Either way, every ingest with several names would pay for a lookup of each.

**Test.** `TestRecordsKeepTheirOrderInAFileThatTheyReachByTwoNames`, which is expected to fail.
