# A slab stayed in one zone for five minutes after a slow scan

**Found by** an outside check of histories, on a machine at a load of over 200.

**How it showed.** After zones were declared anew, the status said for six minutes that one slab would be lost with a zone. Then it became healthy by itself.
The logs name no slab and no scan, so that this bug was the cause is an inference from that length.

**Cause.** A scan counts an open slab that lies in one zone, but cannot move it. Only a move that succeeded brought the next scan forward. Otherwise the shard took the pause of
a healthy one: a hundred times the scan's length, up to five minutes. The code is the same in c42108a5.

**Fix.** If its moves have ended and such slabs are still counted, a shard scans again as soon as it does for a missing copy.

**Tests.** `TestASlabInOneZoneIsSpreadSoonAfterASlowScan`.

**Cost.** A scan every 3 to 30 s while a shard has such a slab.
