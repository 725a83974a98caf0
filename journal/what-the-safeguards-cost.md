# What the fixes of protocol version 10 cost

2bcc5d75 and 76c61a42 ran alternately, three times each, on a machine of 32 cores that did nothing else. Each run had a new `quarry up` with its defaults. Nothing was tuned.

| | 2bcc5d75 | 76c61a42 |
|---|---|---|
| 5,000 appends a second for 20 s: p50, ms | 7.3, 6.7, 7.4 | 6.4, 6.5, 7.5 |
| p99, ms | 16.1, 11.0, 12.0 | 10.4, 10.8, 12.0 |
| 50,000 a second: p50, ms | 19.7, 13.8, 15.1 | 14.8, 13.1, 14.8 |
| p99, ms | 175, 34, 37 | 30, 31, 27 |
| failed appends | 4,609, 0, 0 | 0, 0, 0 |
| CPU an append, without the last repacks, µs | 260, 205, 219 | 221, 194, 220 |
| `quarry bench ingest --duration 5s`, thousands of records a second | 103, 103, 104 | 97, 102, 98 |
| `sync` of 20 files of 25 MiB and 5,120 of 4 KiB: up, s | 1.06, 1.14, 1.18 | 1.58, 1.85, 1.99 |
| down, s | 1.49, 1.34, 1.33 | 1.45, 1.49, 1.67 |

The host withheld 50 core-seconds from the first run of 2bcc5d75. An upload now computes an MD5 and is read back; those two were not timed apart.

## Again, on 0ab7c845

This series came after the changes to the order of requests. The appends ran for 15 s with `--quick`, and `compare/sync.py` had 100,000 small files and four of 256 MiB. No request failed.

| | 2bcc5d75 | 0ab7c845 |
|---|---|---|
| 5,000 appends a second: p50, ms | 8.4, 7.5, 6.5 | 7.4, 7.2, 6.5 |
| p99, ms | 20.2, 12.8, 10.1 | 12.9, 12.4, 10.6 |
| 50,000 a second: p50, ms | 55.3, 16.5, 13.1 | 15.0, 15.2, 13.8 |
| p99, ms | 496, 31, 24 | 31, 40, 27 |
| ingest, thousands of records a second | 97, 102, 106 | 102, 96, 101 |
| a first `sync` of the small files: up, s | 3.7, 3.0, 3.1 | 9.8, 8.2, 8.5 |
| down, s | 8.5, 7.4, 7.8 | 16.9, 14.0, 15.2 |
| of the large ones: up, s | 1.56, 1.25, 1.31 | 2.11, 1.95, 2.05 |
| down, s | 1.60, 0.60, 0.62 | 1.31, 0.94, 1.28 |
| the small ones, unchanged: up, s | 1.26, 0.97, 1.01 | 1.20, 0.86, 1.07 |

The host withheld 253 core-seconds from the first run of 2bcc5d75, and 8 to 23 from the others. Ingest was offered 100,000 records a second in both series, so they show only that it keeps up.
The first series had few small files, and so understated what `sync` pays for each.

## The mount

The benchmarks of `test/mount` ran in the same way.

| | 2bcc5d75 | d26c79d3 |
|---|---|---|
| writing with `dd`, MB/s | 306, 290, 317 | 308, 308, 336 |
| with `cp` | 263, 323, 339 | 351, 354, 381 |
| reading | 859, 1,042, 867 | 977, 933, 949 |
| thousands of appends of 100 bytes a second | 17.0, 20.4, 17.3 | 15.1, 13.6, 15.0 |
| of 1,000 bytes | 4.9, 10.6, 13.4 | 11.8, 11.0, 8.8 |
| `ls -l` of 10,000 files, s | 0.36, 0.22, 0.18 | 45, 59, 35 |

The last two rows are from an earlier series, in which the host withheld up to 54 core-seconds a run. Its output was cut, so the other rows were timed again.
