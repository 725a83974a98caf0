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
