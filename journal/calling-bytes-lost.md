# Calling bytes lost

**The problem.** A read of a file without copies waited 20 s and answered 503, which clients repeat. fsck counted chunks, so the operator had to read every file to find those that were hurt.
But a wrong "lost" is worse than a late one, because the operator then deletes the file.

## Who decides

| option | why not |
|---|---|
| repair commits a verdict in the slab's record | it needs a command to take it back when a disk turns up, and rot loses frames and not slabs |
| a reader believes three "missing" | a store that has just started without its disk says that too, before the roster knows of its mark |
| only the listed stores must answer, if the slab was never copied | repair reserves copies for lost slabs too, so the record cannot tell that |
| **a reader asks all stores, and nothing is remembered** | chosen. One store that is down or marked anywhere delays every verdict, and fsck names it |

These were weighed on paper, and only the last was built. Each store refuses such a question itself while its folder is marked or away, so a stale roster does no harm.
A read error is no proof either, as a loose cable gives the same.

**A wrong guess.** Marks seemed enough. But once the real disks are back no store is marked, while what was written meanwhile lies under the mounts. So a store notes `strayed`
with its identity, and only the operator ends that. To tell the real disk from a folder whose mark was deleted while the store was stopped, a marked folder is put two generations ahead.

**Another wrong guess.** Only a read's first window asked whether the file still needed the bytes. A later window, which a copy or a search reports, did not, nor did fsck or a requested repack.
So they called a file lost that a repack or a put had made whole meanwhile. Now each looks at the layout again after the stores have answered.

**A read began its inquest only once a store had said "missing".** If all the copies lay on stores that were removed with `--accept-loss`, none was left to say so. fsck called the file lost, while each
read waited 20 s and got 503. A removed store now counts as having given that answer.

**The status code** is 410. Any 5xx would be repeated by S3's SDKs, and a 404 would tell a sync tool that the file was deleted.

**Not done:** sending a window's bytes up to the first lost one. A short file would then get a 200 and a broken connection in place of a clear error.

## The repacker

A first version let a file rest for ten minutes after a loss. With 600 lost pieces, 30 later appends were then still not merged after two minutes: each failure counts as a refusal,
and six of those narrow a plan to four extents. Now the repacker remembers lost extents for ten minutes and plans around them, as around those that must stay.

## Numbers

On real processes, on four shared cores and tmpfs, with all slabs deleted. Each is one run.

| | |
|---|---|
| `quarry cat` of 3 bytes, and of 200 MiB | 0.25 s and 0.33 s, against 20 s for each attempt before |
| `quarry fsck` of 12,002 sound files | 0.03 s |
| the same with all of them lost, in two pages | 4.4 s |
