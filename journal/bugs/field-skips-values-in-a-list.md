# `--field` left out values in a list

**Found by** an outside test of searches.

**How it showed.** `--field tags=prod` missed `"tags":["prod","eu"]`, and exited with 0.

**Cause.** Searches used the picker of ingest's templates, which wants one value for a name.

**Fix.** A line has a field if any value at its path is the wanted one: in a list, in an object within a list, or under a name that comes twice.

**Tests.** `TestALineHasTheFieldsThatItsApplicationWrote`.
