# A prune by root stopped the packaged backup at its next start

**Found by** an outside test of backups, on real processes.

**How it showed.** The service could not read the base that root had written.

**Cause.** A file in a folder was for its writer alone.

**Fix.** Root gives each new file and folder to the owner of the indexes, or else of the place. The package has a timer that prunes as the service's user.

**Tests.** `TestWhatRootWritesBelongsToTheBackupsOwner`.

**Cost.** Two more system calls for each object that root writes.
