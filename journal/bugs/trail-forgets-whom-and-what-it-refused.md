# After 64 refusals the trail dropped names and addresses

**Found by** an outside test of keys and the audit trail.

**How it showed.** Of 100 refused deletes, 36 were summed up without a name or an address, and nothing said so. All callers without a key shared those 64.

**Cause.** Beyond the bound, `Trail.Count` kept only the key, the operation and the status.

**Fix.** Such a sum keeps its address and bucket, and has `names_cut`. Each address without a key has its own share. A refused link, rename, copy or search has all its names. A preflight's 403 is recorded, and so is a forbidden append during an overload, which used to be shed first.

**Tests.** `TestSumsKeepTheirAddressAndBucket`, `TestTheTrailTellsWhatHappened`.

**Cost.** Up to 256 sums for a key, and 8,192 for all callers without one. A small append's rights are looked at twice while the gateway sheds.
