# `sync` and `restore` do not read back what they write

**Found by** a review of the copying commands.

**How it showed.** Behind a transport that changed some bytes, both succeeded. `sync` also noted the files as equal, so no later run mended them.

**Cause.** They took an acknowledged write for proof. An upload also noted the sum of its last attempt, which is too short if a repeat is answered before its body is read.

**Fix.** They sum the bytes as they write, and read back just those. A restore reads a batch in one export, and compares the descriptions too. A local draft is read from the disk before it gets its name. A file that differs fails and is not written again, as the difference may be a client's later write.

**Cost.** Each byte that is written is read once, and `sync` makes a request for each small file. A key that may only write cannot read back. A file that somebody replaces or removes at once is `failed`.

`scripts/backup-bench.sh` on 32 cores gave these medians and ranges of three runs. `sync` was not timed.

| restore of | before | after |
|---|---|---|
| 512 MiB into a cluster, MB/s | 246 (203 to 304) | 151 (147 to 173) |
| the same into a folder | 1,146 (270 to 1,221) | 550 (525 to 557) |
| 20,000 files of 1 KiB into a cluster, files a second | 14,700 (9,500 to 22,200) | 11,400 (8,000 to 13,000) |
| the same into a folder | 3,750 (3,550 to 3,890) | 3,590 (3,580 to 3,630) |

**Test.** `TestAnUploadThatIsSpoiltOnItsWayFails`, `TestAPutWhoseRepeatIsAnsweredAtOnceNotesItsWholeSum`, `TestAFileThatIsSpoiltOnItsWayIsNotCalledRestored`, `TestAFileThatItsDiskHasSpoiltDoesNotGetItsName`.
