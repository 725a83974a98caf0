# An ingest regroups the records of two links

**Found by** trying [a suspicion](../suspicions/order.md) on a real cluster.

**How it showed.** Records for the names a, b, a, b, both links to one file, were stored as a, a, b, b.

**Cause.** The gateway gathers each name's records into one append, and does not know which names share a file.

**Open.** No fix was built. The gateway would have to look up all names of a request first. A retry must make the same appends although links change,
so what it found would have to be stored with the request's routing, in a form that older gateways cannot read.

**Test.** `TestRecordsKeepTheirOrderInAFileThatTheyReachByTwoNames`, which is expected to fail.
