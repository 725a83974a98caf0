# `sync --from` spares a copy without a note

**Found by** an outside test of the copying commands.

**How it showed.** A cluster was filled by a restore, and the source then changed a file's expiry. No run with `--overwrite` brought that.

**Cause.** A file without a note whose settings differ is [taken for a client's work](sync-from-undoes-a-later-expiry.md).

**Fix.** In part: a restore now leaves a note, and a run notes the files that it finds equal.
For copies by earlier releases and restores before version 10, the copy's version tells which side has changed: each request raises it, so one that has no more versions than names is as it was imported.

Three cases stay open, and in each a wrong guess destroys a client's work. A copy that replaced another has a higher version anyway. One that outlives the source's file may have been pinned, backed up and restored.
And once the source has renamed an older file over the original, the copy looks just like a client's first put.

**Cost.** The run names such a file and exits with 1, until the operator deletes the copy.

**Tests.** `TestACopyWithoutANoteGetsTheSourcesNewExpiry`, `TestAClientsChangeOfACopyWithoutANoteStays`, and `TestACopyWithoutANoteGivesWayToAnOlderFile`, which is expected to fail.

**Still open** now that [the oldest version is 10](../the-oldest-version.md). No new such copies arise, but without the ledger one that was found equal is spared too.
