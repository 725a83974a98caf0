# A restore publishes a last good version

**Found by** a search for relatives of [the reopened prefix](restore-of-version-9-publishes-under-a-reopened-prefix.md).

**How it showed.** A private file was backed up, replaced, and then published by a rename or by opening its prefix. The cluster lost the new bytes. The next point had the private ones under a public name.

**Cause.** A last good version takes its file's present names, and the point has the present settings.

**Fix.** Unless the file has only grown, the version must have been public in the last point that had it. Otherwise its prefix is private in the new point, and a warning names the file.

**Cost.** The whole prefix stays private in the points until that file is replaced or deleted.

**Test.** `TestALastGoodVersionIsPublicOnlyIfItHasBeen`.
