# The baseline: v0.1.0

Later versions are measured against the tag v0.1.0, commit 68a59f3. The figures are from virtual machines with 32 AMD
EPYC vCPUs, the driver on 8 of them. There a null HTTP request cost 23.8 µs, an fsync 0.39 ms, and the disk took three
copies at 1,154 MB/s. The commands, and what came later, are in [docs/performance.md](../docs/performance.md).

**It missed its own goal** of 5,000 settled appends a second of 4 KiB. In one run of 100 s, p99 was 63 ms where 50 are
allowed; every other condition held. p50 was 6.7 ms, an append cost 1,998 µs of CPU, and 1.06 bytes were repacked per byte.

**Three runs,** with no wrong answer and no failed request. The host was busy during the second.

| | 1 | 2 | 3 |
|---|---|---|---|
| 30,000 appends a second for 60 s (`--quick`): p50, ms | 12.4 | 14.8 | 12.0 |
| p99, ms | 78 | 204 | 68 |
| server CPU an append, µs | 572 | 528 | 559 |
| peak memory, MB | 3,063 | 3,173 | 3,057 |
| one hot file, 256 writers, appends a second | 22,469 | 18,227 | 22,474 |
| large put, MB/s | 728 | 598 | 623 |
| large get, MB/s | 3,327 | 3,054 | 3,351 |
| read of 1,000 appends against a put, before its repack | 1.20 | 1.20 | 1.21 |
| after it | 1.045 | 1.063 | 1.055 |
| follow, 1,000 followers, p99, ms | 5.5 | 7.1 | 4.5 |
| seconds that the vCPUs waited for the host | 9 | 192 | 14 |

**Single runs of 5716094,** just before the tag: 5,000 a second of 4 KiB for 50 s had a p99 of 32 ms; 30,000 a second of
log text, 69 ms at 563 µs an append; 50,000, 199 ms at 385 µs.
