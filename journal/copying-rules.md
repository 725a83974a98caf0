# The rules of copying

**The problem.** `sync`, `sync --from`, `restore` and `get` each decided for itself what is equal, how to replace a name, what a temporary name is, and which error ends a run.
Over twenty bugs came of that. The package `copying` now has one answer to each.

| question | chosen | rejected |
|---|---|---|
| What is a write conditional on? | The file's id and ETag, and in place that it has one name | Its version: replacing one link raises that, so a file's names would refuse each other |
| How is a copy told from a client's write? | A note in the entry, which any other change clears | Times, which a rename keeps. A state file, which another machine lacks |
| How does a full bucket get its files? | No quota refuses an import | Lifting the quota meanwhile, which a killed run never undoes |

`sync --from` reads each file back. `sync` and `restore` at first took an acknowledged conditional write as proof, and [now read back too](bugs/copies-are-not-read-back.md).
A local file system has no conditions, so another program's write can still fall between the last `lstat` and the rename.

## What comparing bytes costs

10,000 files of 4 KiB and four of 64 MiB lay on ext4. A cluster from `quarry up` and the client shared four cores of a busy machine, so the figures are rough.
The old and the new client ran alternately, three times each.

| seconds | before | after |
|---|---|---|
| first upload | 1.7 to 3.0 | 2.0 to 2.9 |
| first download | 4.6 to 5.8 | 4.5 to 6.1 |
| upload of unchanged files, with notes | 0.2 to 0.4 | 0.4 |
| the same without notes | 0.2 to 0.4 | 3.8 to 5.1 |
| restore of files that are present | 0.6 to 0.7 | 2.7 to 2.8 |
| the same with `--overwrite` | 3.5 to 4.8 | 3.6 to 3.9 |

So a comparison costs about as much as a download. `sync` pays that once, and `restore` at each run.
