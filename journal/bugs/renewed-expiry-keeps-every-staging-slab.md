# A log whose expiry was renewed often kept every staging slab

**Found by** an outside test of full disks.

**How it showed.** Stores of 256 MiB were full after 165 s, with 6 MB of files.

**Cause.** Each renewal refused the log's swap, and narrowing cannot help against an input of the whole file. The log had a line in each staging slab.

**Fix.** From version 12, the retry after a refusal consumes only the file's bytes. The shard gives the new holds the present horizon, and queues the file again if its tier has changed. To send a fresh digest, as `?repack` does, would lose the race against 300 renewals a second.

**Tests.** `TestSettingsThatKeepChangingRefuseARepackOnce`.

**Cost.** A retry may write a file in the tier that it has just left, and is then repeated.
