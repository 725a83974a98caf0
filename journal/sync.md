# Syncing folders

No command was recursive. S3's tools can copy a tree, but they send a whole log again for one new line, and spend a request on each small file.

## A client's time

| option | verdict |
|---|---|
| Let a client set `modified_at` | No. Expiry counts from it, so an old file would expire as it was copied in |
| A new field of the entry | It needs a migration, and a place in exports, imports and S3's copies |
| The metadata `x-amz-meta-mtime` | **Chosen.** A change of content already dropped it, backups already carried it, and rclone reads it. An append without it stores no more than before |

## What has changed, and is it only a tail?

- Size and time miss a change that keeps both, and cannot tell an append from a rotation.
- Comparing only the last bytes before the tail misses a rewritten header. So all earlier bytes are checked.
- A checksum kept in the cluster would be dropped by any other writer's append, and a `read` key could not store one. One that a gateway computes reads the whole log at each run.
- Extended attributes are missing on many file systems, and would write to the source of an upload.
- **Chosen: a ledger in the user's cache.** It says that a local version (inode, size, both times) and one in the cluster (id, rewrite version, size) had the same bytes, with their checksum.
  That never becomes false, so both directions share it, and losing it costs a comparison. The checksum is CRC-32 and CRC-32C side by side, because those can be continued from their value. It guards against accident, not against a writer who aims at a collision.

A file system's clock moves in ticks, so a file is read only once the tick of its last change has passed. If it has changed by the end of the read, it is read again, and the last bytes of a put are held back until both sums agree.

The ledger may vouch only for bytes that are durable. For a while each file's pages were only written back, to spare it a flush of the disk. A power cut of the folder's disk then left preallocated files full of zeros
under the same times, and a download called them unchanged. Now the first 256 files of a run are flushed singly, and on ext4 and XFS one sync of the file system serves all others that changed before it.

Two mistakes were found by trying. After a failed comparison, the put used the size from before a rotation, and stored only a beginning of the new file. It now opens the file again.
And a put changes a file under all its names, so an upload overwrote the link by which someone had kept a rotated log. A listing now has `other_names`, and such a name is replaced by a rename.

## Speed

New small files go up as appends with `If-None-Match: *` in batches, which needed no new request.

Downloads were no faster than rclone's at first. These are single runs of 30,000 files of up to 8 KiB, on four busy cores that also ran the cluster:

| | seconds | the client's system time |
|---|---|---|
| an fsync for each file, 64 requests at once | 19.9 | 29.2 s |
| one `syncfs` for each group of files | 16.0, 15.1 | 5.7 s |
| and 256 requests at once, so that more share a round to the shards | 9.6, 8.4 | 5.1 s |

rclone syncs nothing to disk. What is left is one `GET` for each file, which costs the cluster about 300 µs of CPU, against 180 µs for a file that goes up in a batch.
Letting a `read` key use `/v1/exports` would save the HTTP part. That was not built, because an export shows a file's other names and its rule.

The comparison with rclone 1.60 in [the figures](../docs/performance.md#files-and-folders) ran once. The idle machine had no rclone.

## What bounds a first download

Two alternate runs fetched 30,000 files onto ext4, on three cores that also ran the cluster and a fault test:

| | seconds | the client's CPU, s | the cluster's |
|---|---|---|---|
| `quarry sync` | 22.0, 34.8 | 9.1, 21.4 | 13.0, 20.0 |
| rclone | 45.6, 42.4 | 16.8, 17.8 | 25.1, 26.3 |

In `perf`, local files take half of the client's CPU, and HTTP a quarter. Opening each path's folders again for every call takes about a tenth, so
keeping them open would gain some 5 % of the whole, and was left. Twice rclone's speed needs one request for many files, which a `read` key may use.
