# A stopped shard holds up a mount's new names (open)

**Found by** reading the mount's code.

**How it showed.** Behind a proxy that refuses listings, as a gateway does while any shard is down, no file in a folder without a marker could be opened, and none created anywhere.

**Cause.** A name that is neither a file nor a marker is a folder if any key begins with it, and such a key can lie in any shard.

**Fix.** In part: a folder exists if one of the files that the mount last saw in it still does, which only that file's shard must answer.

**Still open.** That a name is free cannot be shown without all shards. Guessing so would call a folder missing, or hide it behind a new file.
Take two clusters that differ only in whether the stopped shard has the key `new/x`. All running shards answer alike in both, yet `: >new` must succeed in one and give `EISDIR` in the other. An earlier listing does not help, as the key may have come just before the stop.
Only a record of each folder in the shard of its name would tell, and every creation through any API would have to write that.

**Tests.** `TestAFileInAKnownFolderIsWrittenWhileAnotherShardIsDown`. `TestAFileIsCreatedWhileAnotherShardIsDown` is expected to fail.
