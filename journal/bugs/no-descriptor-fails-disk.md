# A moment without a free descriptor took a sound disk out of service

**Found by** the review of 0742b95.

**How it showed.** With a limit of 1,024 descriptors, every store came to refuse all requests, and the status said to
replace its disk.

**Cause.** An fsync of the folder had to open it first, and that open's EMFILE passed for a failed fsync. The store also
kept 1,024 idle copies open, and as many deleted ones, whatever its limit.

**Fix.** `disk.Open` keeps a descriptor of the folder, which `Sync` uses when it can get no other. That covers the Raft
log too. The idle copies and the deleted ones each take at most a quarter of the process's limit.

**Tests.** `TestAMomentWithoutDescriptorsDoesNotFailTheDisk` and `TestAStoreWith1024DescriptorsServesMoreCopiesThanThat`
in `storage/slab`.

**Cost.** One descriptor for each open folder. With a limit under 4,096, copies are opened more often.

**Review.** An independent review read the change and ran the reproduction again. It found nothing.
