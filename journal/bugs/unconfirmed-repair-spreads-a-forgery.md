# A repair that nobody can confirm puts a forgery in the place of honest copies (open)

**How it showed.** One store forged a frame of its copy, and the slab's other two stores were away for five minutes. They came back whole. Ten minutes later the frame
could not be read. The same goes for a stripe with as many stores away as it tolerates. No wrong byte is served.

**Cause.** Repair knows no MACs, and had nobody to compare its only source with. It replaced both honest copies. The sweep then deleted them, as the listed ones passed by their CRCs.

**Fix.** None yet. Disputes are no longer settled by a majority, which saves the bytes for as long as one honest copy stays listed. These ways were weighed, but not built:

- Waiting for a second source leaves every slab with one copy just when it is in most danger.
- Having the repacker restore such slabs in place of repair is sound, as it checks the MACs and the honest copies stay listed. But then redundancy does not come back
  while repacking is paused or no repacker runs.
- The likeliest: a store keeps a replaced copy that two listed ones do not confirm by their hash, and a read that finds all listed copies forged searches all stores.
  The repacker must then be asked to move those files. But a store that may ask for such hashes can test guesses of other slabs' bytes.
- The same without that leak: a fetch says that it was not confirmed, and the slab's record keeps that. While it does, no sweep deletes a replaced copy. Once such a copy's
  store is back, repair surveys it with the listed ones, and either clears the mark or has the files repacked.

**Tests.** `TestARepairThatNobodyCanConfirmLosesNoHonestCopy`, which is marked.

**Cost.** None so far.
