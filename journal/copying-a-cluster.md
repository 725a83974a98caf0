# Copying a cluster

**The problem.** The folders of eca90d5 and 0742b95 do not open in any later program, and their owners had no way forward. Migrating formats 4 and 5 in place would have meant
keeping the readers of two dead layouts for good. Their public API, though, is still ours. So they move by copying, as PostgreSQL's do with `pg_dump`.

## What the old releases show

No one answer describes a file. In eca90d5 the type and the metadata come only through S3, and the count of links only with the layout. So a file costs three small requests
before its bytes. Links are found by equal file ids, and only files with several names wait in memory for the rest. A present cluster is asked through its exports, which leave nothing to guess.

| not shown | what the copy does |
|---|---|
| What an expiry counts from | If the rule in force could have given it, the file becomes that rule's, with the anchor that this implies. Otherwise a log under a sliding rule would have expired while it was written. Any other expiry becomes a fixed moment, and the file is named |
| Fractions of seconds | They are made from a hash of the id and the ETag. A restore takes a file of the same size and time for the same version, and would have missed an overwrite in the second of the last run |
| Whether a change was an append (eca90d5) | Nothing. The Go client, resuming a broken read there, could join two versions |

## Verifying

Hashing the bytes on their way would have saved one read of the source, but would have agreed with a read that joined two versions. So each file is read from both clusters once more.
That also settles files that are being appended to: their first bytes are the same. One that differs is removed from the copy and tried again, three times in all.

There is no state file. A second run finds what is there, and `--quick` spares it the bytes.

## Speed

From eca90d5, with both clusters and the command on three cores of a busy machine, in memory, one run each:

| | |
|---|---|
| 20,000 files of 1,000 bytes, copied and verified | 31 s |
| the same once more, with `--quick` | 16 s |
| that, and one new file of 500 MiB | 22 s |

Small files cost six requests each, and only the imports go in batches. Batching the reading back would save one of the six. A file that has grown is copied whole.
