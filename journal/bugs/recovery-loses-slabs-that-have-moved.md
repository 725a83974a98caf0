# A recovery lost the slabs that had moved to other stores since the copy

- **Found by** an outside test of the operator's runbooks, as two leads.
- **It showed** after a recovery to before three stores were replaced. Untouched files stayed unreadable though the new stores had their slabs, and the old stores could not be removed again.
  With revived meta nodes, the first `quarry recover` also started no shard.
- **Causes:** repair's search left out each copy whose id the slab's record had not given out, which after a recovery is every copy that was made since.
  And revived nodes know only the stores of their old roster. None of those answered, so the recovery named no new panel.
- **Fix:** the search takes those copies, as unconfirmed sources. No slab's id is issued twice, so their bytes are the slab's.
  A recovery that hears no store names the panels once the recovered root group has heard of a new one, within the same 30 s.
- **Rejected:** having the command repeat itself. That would accept a second loss, which the operator was not asked about.
- **Cost:** none.
- **Test:** `TestOneRecoveryToBeforeAllStoresWereReplacedKeepsTheFiles`.
