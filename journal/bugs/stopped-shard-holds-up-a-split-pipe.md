# A stopped shard held up all files of `quarry append --split`

**Found by** a review of the Go client.

**How it showed.** Behind a proxy that answered 503 for one file, a later line for another file was not stored.

**Cause.** The command shipped one portion of its input at a time, and waited for all of its files.

**Fix.** Each file has a queue of lines. A call that has met a failure goes on in the background, and holds only the files that it has not finished. `Shipper.AppendEach` reports the others as they finish.

**Cost.** The pipe still waits for each first failure, and stops once it holds 64 MiB, or 1 MiB if nothing has been stored meanwhile. Lines that are not stored are named in each file's order, but no longer in the input's.

**Tests.** `TestAStoppedShardHoldsUpOnlyItsOwnLinesOfASplitPipe`.
