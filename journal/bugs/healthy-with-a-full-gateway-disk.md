# The status said healthy while a gateway's disk was full

**Found by** the tester who checked every promise, on real processes.

**How it showed.** A gateway whose folder had no room refused every slow upload with 429, while the status had no problem.

**Cause.** Only stores reported on their disks.

**Fix.** A gateway reports when its folder has no room for one chunk. The status names it, and shows its disk as `full`.

**Tests.** `TestTheStatusNamesAGatewayWhoseDiskIsFull`.

**Cost.** A field in a node's report.
