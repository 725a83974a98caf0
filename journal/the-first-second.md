# A load's first second, and what is left in the gateway

**The problem.** At 100,000 appends a second, the first second had a p99 of 125 to 145 ms. Once the leader's pauses were mended, that was the one stall in a run of four minutes.

**The cause was the gateway's count of threads.** That [follows the load](the-gateways-hot-path.md), and an idle gateway keeps all. But clients open their connections first, and that is a light load, for which two threads do.
A log of the changes showed the second form of it: the mean of a second that was half quiet cut ten threads to three, 0.3 s into a load that needed five.

Now a hundred further connections bring all threads, and begin a new second. Clients also open connections in a stall, so it should help there too, which was not measured.
On 32 cores, `bench appends --quick --rate 100000 --duration 4s`, alternately:

| | the first second's p99, ms |
|---|---|
| before | 248 (void), 142, 143, 125 |
| with all threads while connections arrive | 99, 66, 68, 81 |

Two later changes were not timed:

- Threads are never cut below what the last tenth of a second has used. That is for clients whose connections are open already.
- A connection that joins the event loop no longer holds the poller's lock across its system call. In a trace of a load's first 3 s, connections had waited 1.2 s for that lock in all, and the poller 8 ms.

What remains is the first slabs, whose writes took 5 to 60 ms in place of 2, and 7,000 to 9,000 page faults a second in the stores.

## The gateway's CPU was not cut

It stays at about 62 µs for an append, where the aim is 40. `perf` at 50,000 a second on ten cores, in per cent of the gateway:

| | |
|---|--:|
| the system call that sends, and on loopback delivers | 18 |
| reads of files, about | 15 |
| the codec, with its check | 8 |
| storing and packing batches | 7 |
| the system call that receives | 7 |
| prefetching, which stands for the misses | 6 |
| parsing the head | 4 |
| waiting for brief locks | 2.4 |
| SHA-256; lookups in maps, from over 14 places; the clock | 2 each |

Nothing else of ours has 2 %. The locks put a goroutine to sleep 230 times a second, in a trace that included the first second: 41 % on the limit of connections, 35 % on the shedder, and 7 % on the limit of requests.
Removing them all would save about 1.5 µs, and means rebuilding the guards against floods. That was left.

Sockets are a quarter and cannot shrink while each append is a request. So 40 µs needs the other three quarters halved, and no single change does that.
