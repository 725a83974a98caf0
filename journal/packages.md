# Packages, and a cgroup's memory

`make dist` uses `dpkg-deb`, which any Debian has, and not nfpm, which would add a large build for one format. The unit moved from the runbook into
`packaging/`, so there is one copy. It names `quarry` without a path, which systemd finds in `/usr/local/bin` or `/usr/bin`. The package restarts no node, as
an upgrade of all hosts at once would stop the cluster. CI unpacks the package and runs the demo from it. The changed unit has not run under a real systemd.

## Memory

The collector's limits ignored a cgroup's: a gateway let garbage grow to 1.5 GiB, and its limits on memory added up to 3.5 GiB.
Capping the collector alone would not do, because buffers of stalled requests are live. So those limits shrink too, all by one share.

One gateway in a cgroup (v1) of 1 GiB, on a busy machine, 8 s for each attack of `quarry bench attacks`, one run:

| attack | the gateway's memory, MiB |
|---|--:|
| `unfinished-bodies` | 251 |
| `stalled-reads` | 385 |
| `idle-follows` | 612 |
| `batch-flood` | 255 |

The cgroup's peak was 662 MiB, nothing was killed, and none of the other key's 6,291 requests failed. Its p99 was 38 to 193 ms.
Connections are not scaled, and take the most. A meta node's caches are not scaled either, and no meta node was run in a small cgroup.

Free space already came from `statfs` alone, so holes that btrfs does not free were never counted as free. But it was counted in `Bsize`, where Linux means `Frsize`.
