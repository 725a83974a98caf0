# With an `append` key, a rotation within a line ended `quarry append`

- **Found by** an outside test of the command line.
- **It showed:** It exited with `forbidden`.
- **Cause:** The seam listed the bucket to learn whether the line's file had grown.
- **Fix:** A key that may not list goes on, and still only into an empty file.
- **Test:** `TestAKeyThatOnlyAppendsGoesOnAfterARotationWithinALine`.
