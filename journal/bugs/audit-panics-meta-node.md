# A long answer to an audit made a meta node panic

**Found by** the simulation, seed 41 of `TestReshaping`.

**How it showed.** Seed 41 of `TestReshaping` ended in a panic of a shard's leader.

**Cause.** Each answer with 128 extents or more was taken for the read of one scattered file. Audits of slabs return extents too, but name no file.

**Fix.** Only the answers to queries for a file count (`meta/claims.go`).

**Tests.** `TestAnAuditWithManyExtentsIsNoScatteredRead`.

**Cost.** None.

**Review.** A rescue of 10,000 extents took its queries past their pages without harm. A reading of the shards' other new queries and commands found no relative: each answer with extents of one file names that file.
