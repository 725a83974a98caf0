# One slow download stopped the rebuild of its shard's other stripes

**Found by** an outside test of zones and repair.

**How it showed.** After a zone was lost, 64 stripes of the file that was being read were narrowed, and then nothing more.

**Cause.** Each scan counted the first 64 short stripes. One that was empty but pinned counted again and again.

**Fix.** Only stripes with live bytes count, and not those that are damaged and may never be emptied.

**Tests.** `TestADownloadHoldsUpNoOtherRebuild`.

**Cost.** One more query for each page of short stripes.
