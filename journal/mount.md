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

On the idle machine, small appends were slower than on the busy one: 8,600 to 13,000 a second. Each is a round trip through the kernel and waits for no request, so
the time probably goes into waking idle cores. That was not profiled.
