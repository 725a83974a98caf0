# The mount, rebuilt

[The first mount](mount.md) had eight known issues. Each came from a guess: which version a page of the kernel's cache has, where a call ends,
whether a folder was renamed, when it last changed. Each fix had guessed further, and `ls -l` of 10,000 files took over 20 s.

| question | chosen | what it replaces |
|---|---|---|
| whose pages the kernel has | An inode stands for one name and one rewrite version. A lookup that finds another version makes a new inode with the same number | Dropping pages at the right moment, which raced with `sendfile`, and a thread that was watched for a locked page |
| which version a read's next piece gets | The same, if it comes from the same thread and begins where the last ended | Counts from `/proc`, and a two-second guess for hidden threads |
| whether a folder is the same | A witness: its marker, or a known file that has kept its key, its id and the time at which it got that key | Searches of the bucket for the rename, and notes in the markers' types |
| a folder's time | The present | Listings at each `stat`, with a budget |
| `ls -l` | A listing gives the kernel its files' attributes for half a second. Every open still asks, and every change names the id | No cache at all |

The two programs took turns on one cluster, on four cores of a busy machine:

| | 87df9c45 | rebuilt |
|---|---|---|
| `ls -l` of 10,000 files, s | 43.7, 46.6, 26.5 | 0.24, 0.26, 0.25 |
| appends of 100 bytes a second | 34,900, 31,400, 26,600 | 35,300, 35,000, 36,900 |
| appends of 1,000 bytes a second | 28,800, 44,300, 22,800 | 31,900, 29,100, 30,400 |
| creating 200 small files in a folder, s | 2.7, 2.6, 1.9 | 1.6, 1.6, 1.7 |
| writing 128 MiB, s | 0.97, 0.87, 0.75 | 0.67, 0.77, 0.69 |

Appends of 1,000 bytes were too noisy to tell, so four more pairs followed: 19,000, 54,100, 27,900 and 29,000, against 47,900, 67,800, 36,500 and 38,200.
The listing's cache alone accounts for the first row. Appends no longer read the caller's system call.

## What a prototype got wrong

It had the same design, and passed the marked tests that can pass. These are the differences.

- **Several inodes of a file defeat the kernel's lock.** An append under a hard link, or through an inode from after a rewrite, fell between the pieces of a long call, and tore it in silence.
  Now it waits for bytes that are held back. If the start has been sent, the rest fails.
- **A sequel was conditional only within a line, and only if the start had left the queue.** A `sendfile` amid a call has the start sent, so that window was real. Now any sequel of a counted call is tied to its start.
- **SIGTERM did not wait for the rest of a durable call,** as nothing was held back. It now waits for the thread's count to move.
- **It read no arguments at all.** Then `RWF_APPEND` beside another host failed though it is one request, and so did two hosts that fill separate ranges of a file: all three seeds of the comparison with a local folder.
  So the call's number and flags are still read, for writes without `O_APPEND`, and to tell `io_submit`, whose calls are not counted. No memory is read.
- **A file that was moved back passed for a witness.** The link's generation is not in the shards' answers, but the time at which the link was made is, and changes at the same moments. Exporting that needed no protocol version.
  Two renames of one file within one tick of a shard's clock, around a look, would still pass.
- **The kernel no longer knows that two names are one file.** So a rename between them removed the source, where POSIX keeps both, and a listing's count of names outlived a `link`. Random calls beside a local folder found both, but only with more seeds.
- A rename into a folder now names the file that it replaces, and a creation that finds its name taken checks the folder before it truncates. A new name can still land in a successor within one round trip, but it replaces nothing.
- A folder whose only file keeps being replaced gets a marker. A read-only mount cannot make one, so there a full path fails if two replacements hit its two tries.

## A hidden durable `writev`

With `O_WRONLY` and `O_SYNC`, the page cache ended each call with an fsync, which made even hidden calls whole. That cache was also the source of `sendfile`'s zeros.

| option | verdict |
|---|---|
| Let such calls tear | They had not, and would have begun to in silence |
| Tie every piece of 256 bytes or more to the next | Hidden writers of whole records on two hosts would fail all the time |
| Keep the cache, on an inode that no reader gets | Exact, but needs a refused open to get that inode, and the waits around the fsync. Not built |
| **Tie a piece of text that ends within a line** | **Chosen.** If another host appends there, the line is torn whether or not the call goes on. Calls can still be parted between lines, and in binary data |

## Locks, modes and room

- Locks are refused, since they would need leases in the cluster. `--local-locks` keeps them in the mount by the file's id, as the kernel's own go by inode.
  Drafts of downloads are always granted theirs: their names are one mount's alone, and without the lock two downloads would share one. FUSE is not asked about a `flock` of a folder.
- Refusing a private mode at creation would break cp, rsync and tar, which begin every file so. The mount shuts other users out instead.
  At first it kept those ids in memory, so a second mount, or a restart, showed the files to all. Now the content type says so: a creation sets it, every open reads it anyway, and `?mtime` can clear it, all in version 10.
  That costs cp, rsync and tar two requests a file under `--allow-other`. Listings lack the type, so `ls -l` can show 0644 for a file that no other user can open.
- Refusing to take away the owner's right to write failed `cp -a`, rsync and tar of any 0444 file, and left it private. Those bits bind no root, so they now count only on another user's mount, and not for a private file.
- An exact `free_bytes` under a quota showed a key with a prefix the length of each write outside it. It now keeps four bits. Such a key can still find the exact value by filling the bucket, as it always could.
- `statfs` never fails, as find and tail call it for the type. Only an admin could read a quota, so `?room` is new.

## Under faults

`TestPromisesHoldUnderFaults` holds with its two mounts. So did random calls that change their mount at each step while nodes are killed and paused, once the rename between two links was mended.
A record of appends through two mounts held through 93 faults. In another, all five stores' disks were filled at once, and 13 appends got `ENOSPC`, which that check counts as a failure.
It is the documented answer, and 87df9c45 gives it in the same run.
