# Suspicions about the mount, `du` and `rm`

| suspicion | outcome |
|---|---|
| A write in a working folder brings it back after another host has taken it away | [fixed](../bugs/mount-brings-back-a-folder-that-has-gone.md) |
| A deletion or rename that fails makes the marker of a removed folder again | [the same fix](../bugs/mount-brings-back-a-folder-that-has-gone.md) guards each new marker. That race was not provoked |
| One stopped shard stops a whole mount | [fixed in part, and open with a test](../bugs/stopped-shard-holds-up-a-mounts-new-names.md) |
| Very many half-read files use up their key's memory for reads | [fixed](../bugs/half-read-files-block-their-reader.md), by reading |
| A nearly full cluster refuses a long write and takes the short one behind it | [fixed earlier](../bugs/mount-sends-a-write-from-behind-a-failed-one.md). It did not show as four stores of 200 MB filled up under writes of 5 MB and 20 bytes in turn: each of four files was a prefix of what was written, and all later calls got `ENOSPC` |
| Folders swap their numbers at a remount | [fixed](../bugs/remount-swaps-folders-numbers.md) |
| A shell's append succeeds in a full bucket | [fixed](../bugs/mount-lets-a-shell-miss-a-refusal.md) |
| A link too many has the wrong errno | [fixed](../bugs/mount-gives-a-link-too-many-einval.md) |
| A gzip-encoded file that is rewritten with plain text keeps its encoding | [fixed](../bugs/encoding-outlives-a-mounts-rewrite.md) |
| `du` and `rm -r` refuse a key its own folder | [fixed](../bugs/key-is-refused-its-own-folder.md) |
| `rm -r` stops at a missing name | [fixed](../bugs/rm-stops-at-a-missing-name.md) |
| logrotate's `create` loses lines that other hosts append by name | it showed, and is logrotate's doing: version 3.21 renames each log that a writer has made first to the same `.backup`. In eight seconds, two writers lost 23 of 832 lines on mounts, and 3,246 of 3,065,331 on a local disk. With `nocreate` neither lost any. The manual now says so |
