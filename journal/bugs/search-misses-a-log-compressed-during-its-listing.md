# A search missed logs that were compressed while it listed their page

**Found by** an outside test of searches.

**How it showed.** 400 logs were saved as `.gz` and then deleted. `quarry grep` lacked several, and exited with 0.

**Cause.** Shards are asked at different moments, so a page could have neither the log nor its copy. The feed told of the deletion, and the walk dropped that.

**Fix.** The page ends at the first key that such a file had, so the names behind it are listed again.

**Tests.** `TestOneRotationIsFoundBeforeWhicheverMessageOfASearchItComes`, and `TestASearchFindsWhatWasLoggedWhileLogsAreRotated`, which holds random searches against a model.

**Cost.** One more listing for each page that a deletion meets, and one more walk over the names at the end.
