# What a call between nodes costs

Figures are from `BenchmarkCall` in `internal/rpc`: loopback, mutual TLS, CPU of both ends together, the collector held off
by a 400 MiB limit, two runs each on a virtual machine that had other work. Differences under a fifth are noise.

**Small calls** (128 bytes back) share one stream, and are encoded straight into a packet.

| CPU a call | 2 cores | 8 cores |
|---|---|---|
| one caller | 58–65 µs | 38–49 µs |
| 256 callers | 7.5 µs | 19–21 µs |
| 256 callers, the sender not yielding before it takes a packet | 10–11 µs | 20–21 µs |

The yield stayed. The guess that many callers would fill packets by themselves was wrong on eight cores: the sender keeps
up, packets stay small, and the profile is led by system calls and contended locks. Hot paths must therefore batch above
the transport. A timed linger was not tried.

**Larger ones.** `crypto/tls` makes a system call for each 16 KiB record. Collecting the records of one write below TLS:

| CPU a call | plain | writes collected | reads buffered too |
|---|---|---|---|
| 64 KiB, 16 callers | 278–322 µs | 210–232 µs | 205–235 µs |
| 4 MiB, 8 callers | 8.2–9.1 ms | 8.5–9.2 ms | 8.3–8.7 ms |

Collecting writes stayed, for the sake of batches of appends. It was expected to help bulk calls most and did nothing for
them. The read buffer gained nothing and was left out.

**One bulk call does not fill a link,** as reading, encrypting, decrypting and verifying follow one another. Verified 4 MiB
reads from a store's page cache gave 0.45 GB/s one at a time, 1.7 GB/s with four in flight and 2.9 GB/s with eight. Readers
have to read ahead.
