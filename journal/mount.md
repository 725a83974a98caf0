# The mount

On s3fs and `rclone mount`, a `>>` of two bytes uploaded the whole file, and erased other hosts' appends.

| question | chosen | why not the other |
|---|---|---|
| page cache or direct I/O | direct, for every handle | The cache splits appends at 4 KiB, and its pages can be of different versions. The price is a round trip for each call, and no shared `mmap` |
| where an append goes | `?append`, by the flags of each write | The kernel's offset is stale as soon as another host appends |
| a plain write at the file's end | an append with `Quarry-If-Size`, and an overwrite if that fails | Overwrites would end followers of `program > log`, and refuse repacks |
| one request at a time for a file, or several | one, of all that has come meanwhile | Parallel overwrites commit out of order, so a reader would see zeros |
| a file that another host has renamed | every request names its id, and a listing finds the new name | A request by id would be a new way past the rules for names and prefixes |
| a file that is deleted while open | `ESTALE` | NFS's hidden name would stay behind after a crash, and be what the trash shows |
| renaming a folder | each key by itself | After `EXDEV`, mv copies and deletes, which loses the appends that come meanwhile |
| `ls -l` | the listing's attributes answer the lookups, unless this mount has since changed that name or file | 10,000 requests in a row |

## What the tests found

- The first version marked appends in the library's `Write`, but the library calls `Writev`. So every append went to the kernel's offset.
  Two mounts that each appended a line to 30 new files kept 47 of 60 lines. The comparison with a local folder could not see that, as it has one host.
- That comparison found that a folder could not be renamed over an empty one, whose marker was in the way.
- **Every failed read looked like the end of the file,** so `cp` succeeded with a short copy. The library drops an errno that comes with a result, even an empty one.
  No test had let a read fail. It showed as an empty file in a test that expected `ESTALE`.
- In one fault run of seven, two mounts created one log during an outage, and the loser's `open` got `EIO`. The Go client hides the code of a refusal that follows an attempt in doubt.
  A creation needs only that the name exists, and now goes on. An append to a file that was renamed meanwhile still fails, as sending it to the new name could store it twice.

## Where a call ends

The kernel hands a call over in pieces of at most 256 pages, and each buffer of a `writev` takes one. So any piece of 256 bytes or more may have a sequel.

| option | verdict |
|---|---|
| Wait 200 ms for the rest of a line | It was the first answer, and remains for writers that cannot be watched. A stall, a reader or another program's `close` tore the line |
| Accept only whole lines, by a short write | Programs that ignore the count would lose the rest |
| Take the file's lock through the mount | Exact, but after a SIGKILL the mount would wait for itself for ever |
| Read the call's arguments in the writer's memory | It needs the right to trace, which Yama withholds |
| **The thread's count of finished writes, `syscw` in `/proc`** | **Chosen.** Exact, and its own user may read it |
| For `O_SYNC`, where the last piece must wait before the call returns: **the page cache, which ends each call with an fsync** | **Chosen** for handles that only append. With `O_RDWR` its pages would mix versions in reads, so there [the call's length is read](bugs/mount-misses-the-end-of-a-writev.md) |

The test stalls a real call at a buffer that is mapped from a paused mount. The timer tore the line in all three of its cases.
Opening the count for each piece took appends of 1,000 bytes from 24,800 a second to 8,900 and 11,100. With the file kept open, alternate runs under more load gave 14,400 to 18,100, against 16,300 to 22,600 without any look.
Reading the count waits for an `exec`, which waits for the mount as it closes the file. That deadlock was found by reasoning, and is why the look holds no lock.

A review found two faults in the way through the page cache, and showed both on a real mount:

- The kernel lets go of the file's lock between the write and its fsync. A rename or a truncation took it there, and waited 30 s for that fsync. Now nobody waits for such a call, as it has not returned.
- The cache kept the bytes where the kernel took the file to end, and `sendfile` gave them in place of another host's. Now the fsync drops the cache.
  While the call lasts they are still there. Dropping them with each piece would wait for a page that the writer has locked. That was [mended later](bugs/synced-append-misleads-sendfile.md).

## A name that keeps changing

After `ESTALE` the kernel looks a name up again, but only once. A second change before the `open` reached the program.
Opening the new file under the old inode was rejected, as `fstat`, `futimens` and `O_TRUNC` come without a handle, and would reach the old one.
So the second `open` gets the file that its own lookup found, as on a disk. That alone would only move the error to the first `read` of a file that was replaced.
A small file's bytes are therefore fetched as it is opened for reading, by a `GET` in place of the `HEAD`, and used only once the file is gone.
The first try forgot the thread when a lookup found nothing, and still failed in most runs: the kernel may look any number of times in one attempt.

## Without the kernel's caches

The kernel first kept names and sizes for half a second, and listings filled that cache. Each use of a stale name needed a guard of its own, and three bugs lay where one was missing:
[an open through another name](bugs/mount-opens-the-old-file-through-its-other-name.md), [an old size](bugs/mount-sendfile-ends-at-an-old-size.md) and [a folder that had gone](bugs/mount-renames-a-folder-that-has-gone.md).
Now it keeps neither, which replaces the last row of the first table. Random calls through two mounts differed from a local folder after 58, 64 and 107 steps. Now all 1,000 agree.

One run each, on three cores of a machine with a load of 150:

| | with caches | without |
|---|--:|--:|
| `ls -l` of 10,000 files, s | 0.3 | 25 |
| appends of 100 and of 1,000 bytes a second, which now also read their call in `/proc` | 15,800 and 21,800 | 13,400 and 13,400 |
| a scattered read of 4 KiB, ms | 1.0 | 1.6 |

The cache of pages cannot be turned off. For `sendfile`, the kernel's `fuse_splice_read` calls `filemap_splice_read` even on a handle with direct I/O, and that stops at the size that it has, without a request.
A patch of 2026 makes it call `copy_splice_read`, but the kernel that was tested still used its cache. Two ways round it were weighed:

- A kernel inode for each opening would give each its own pages, but locks belong to the inode, and would exclude nobody.
- Polling each open file, and pushing its size into the kernel, would still be late. It would also uncover the cached bytes of a synced append. It was [built later](bugs/sendfile-goes-by-the-kernels-cache.md), for files that have none.

So `sendfile-goes-by-the-kernels-cache` is open.

## Speed

`go test -tags tools ./test/mount -run '^$' -bench .`, on 24 cores of a machine with a load of 70, and folders in memory:

| | mount | curl |
|---|--:|--:|
| writing 512 MiB, MB/s, with up to 32 MiB in a request | 383, 531, 453 | 839, 811, 463 |
| the same with 63 MiB, which was not worth its memory | 556, 535 | 821, 708 |
| reading, MB/s | 983 | 1,142 |
| appends of 100 bytes a second | 17,000 | |
| `ls -l` of 10,000 files, s | 0.2 | |

Each request waits for its last chunk and its commit before the next begins. Sending the next one's body meanwhile, and holding back only its last byte, was not tried.

On the idle machine, small appends were slower than on the busy one: 8,600 to 13,000 a second. On three busy cores they reach 18,000 to 28,000.
Each is a round trip through the kernel and waits for no request, so the time probably goes into waking idle cores: the library has up to 17 threads waiting, and no option for fewer.
That was not profiled, for want of an idle machine. Only the kernel's writeback cache would save the round trip, and it gives appends stale offsets.

Requests of 48 MiB would give a gateway's three writers two chunks each. On three cores under a load of 300, the noise hid any gain: 57, 113 and 123 MB/s,
against 93, 74 and 70 with 32 MiB, and curl's 104, 140 and 81. So that was not changed.

## Why `ls -l` stays slow

`ls -l` asks for one file after another: `statx`, and on Debian 12 two calls for extended attributes, each with a lookup of its own. That makes four requests for a file.
An answer is current only if the cluster gave it after the call began, and the next call begins only when this one has ended. So no listing can answer them, however new, and one request for each call is the least.
The 0.3 s of the caches can come back only with leases that make every writer wait for the mounts, which the cluster does not have.
Letting a `statx` use its own lookup would save one request of four. It was not built, as FUSE does not say that the two belong to one call.
