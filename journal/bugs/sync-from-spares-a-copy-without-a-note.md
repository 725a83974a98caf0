# `sync --from` spares a copy without a note

**Found by** an outside test of the copying commands.

**How it showed.** A cluster was filled by a restore, and the source then changed a file's expiry. No run with `--overwrite` brought that.

**Cause.** A file without a note whose settings differ is [taken for a client's work](sync-from-undoes-a-later-expiry.md).

**Fix.** In part: a restore now leaves a note, and a run notes the files that it finds equal. It stays open for copies by earlier releases, and for restores before version 10. Neither cluster records when an expiry or a tag was changed, so nothing tells which side did it, and a wrong guess deletes a file.

**Cost.** The run names such a file and exits with 1, until the operator deletes the copy.

**Tests.** `TestACopyWithoutANoteGetsTheSourcesNewExpiry`, which is expected to fail.
