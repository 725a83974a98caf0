# An upgrade made every bucket ignore pipelines

- **Found by** a reading of the changelog.
- **It showed:** Secrets that a pipeline should have removed were stored.
- **Cause:** The finish to version 11, a restore and a copy set `ignore_pipelines`, so that no shipper would stop.
- **Fix:** None of them sets it. The refusal names the setting, and shippers repeat such a request. What c42108a5 has set stays, and its logs replay as before.
- **Cost:** A shipper that names a pipeline waits for the admin's word after an upgrade from before version 11.
- **Test:** `TestNoBucketIgnoresPipelinesUnlessItsAdminSaysSo` and `TestWhatTheLastReleasesFinishHasSetStays`.
