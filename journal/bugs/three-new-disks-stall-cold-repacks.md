# After three new disks of six, cold files could not be repacked

**Found by** a tester of the core, on real processes.

**How it showed.** `?repack` got 503, and a cold log's appends held 36 MB of staging slabs for 1 KB of files, until the operator confirmed the new folders.

**Cause.** A repack must not [rest on emptied stores](unmounted-store-disks-lose-old-data.md). A stripe of 4+2 takes four others for that, and the repacker tried no narrower code.

**Fix.** It takes the widest code for which there are enough (`placement.RepackCode`), or three copies. Such files are widened when the marks have ended, like any that lacked stores.

**Tests.** `TestColdFilesAreRepackedAsCopiesWhileNoStripeCanDoWithoutEmptiedStores`.

**Cost.** What is repacked meanwhile takes up to twice the room, and is rewritten once more.
