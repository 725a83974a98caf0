# `--by event` silently went by the upload's time

**Found by** an outside test of searches.

**How it showed.** A search for a minute of PostgreSQL's JSON log exited with 1. A duration named `time` also dated its line in the 1970s.

**Cause.** Few names and no zones were known, and nothing counted the lines without a readable time.

**Fix.** Six more names and the zones with one meaning are read, also by ingest. A number named `time` yields to `timestamp` and `ts`. An answer's end has `untimed_lines`, and the command warns.

**Tests.** `TestTheTimesOfCommonLoggers`, `TestNoEditionRulesOutWhatALineIsNowReadAs` and `grep.txtar`.

**Cost.** A first-edition index is probed for the words that could mean another time, and about a fifth of its other blocks are then read in vain. [The design](../complete-searches.md) has the figures.
