# The benchmark's driver must not be what it measures

**Problem.** The first driver, aimed at a null `net/http` handler at 50,000 requests a second, reported a p99 of 416 ms
and about 100 µs of CPU a request on both sides. Against a cluster, all of that would have been blamed on the cluster, and
a target of "ten null requests an append" would have been five times too easy.

**What it was.** Two things, told apart by the timeline and a profile.

- Nearly all of the latency lay in the first second. A request that finds no free connection dials, dialing is slow, and
  so more requests find none. The driver now opens the connections for 50 ms of load beforehand, and gives spare ones a
  turn so that they stay open. Dialing alone was not enough (p99 of the first second still 320 ms at 80,000 a second):
  each connection now also waits for one answer, which shows that the server has accepted it.
- Over half of the CPU was Go's scheduler, looking for work on 32 threads: 95-108 µs a request. With bursts of half a
  millisecond it was 45 µs on eight threads and 31 µs on four. The driver uses six.

**Now**, on a machine that was busy with other work: 27 µs a request and a p99 of 4 ms at 50,000 a second; 28 µs and
10 ms at 100,000. About a third of that is the kernel's loopback. The bursts add about half a millisecond to the median,
which counts as the cluster's latency and is reported as the driver's lateness.

**The null handler's cost** depends on idle threads in the same way: 100 µs on 32 threads at that rate, 18 µs on two
saturated ones. `bench limits` gives the latter, the strictest.

**The disk's rate** was 360 MB/s on a first pass and 1.5-2.3 GB/s seconds later, so the limit is the best of three.

## Twice the rate, and four gateways

**Sockets.** With four gateways the driver ran out of descriptors. It had at most 8,192 appends in flight, but kept the idle connections of each gateway apart, so
gateways that stalled in turn could each be left with 8,192. All gateways now share one bound, and a new connection closes an idle one first.
`TestConnectionsToAllServersShareOneBound` ends with 80 connections for 20 requests without that. In production shape at 160,000 a second, twice what the cluster
took, the driver then held at most 9,437, 8,774 and 8,939 descriptors.

Those runs showed two faults of the driver. The bound was first exactly the number in flight, so under overload it closed and opened connections all the time: 4,075 dials
in 60,000 appends in a small run, against 94 with some to spare, as there are now (up to 3,072). And it reported 160,000 appends a second, because it divided by the load's
duration, though the last answers came six seconds later. It now counts to the last answer. In two of the three runs no append failed, so none got 429: a cluster that accepts all 8,192 leaves
the queue to the driver, and `--surge` then fails it.

**Rate.** With ten threads in place of six, against the null handler on a 32-core AMD EPYC, three runs of 5 s each:

| offered | sent a second | the driver's lateness, p99, ms | its CPU, µs a request |
|---|---|---|---|
| 120,000 | 119,960, 120,126, 120,079 | 2.4, 13.6, 2.0 | 38, 43, 43 |
| 240,000 | 240,336, 239,486, 239,875 | 13.9, 41.7, 24.1 | 34, 35, 36 |

So it can offer 240,000, on eight or nine cores, but is then too late to judge a p99 of 50 ms, or how quick a refusal is. A profile is flat, with over a third in system calls.
Collecting garbage a quarter as often brought the lateness at 240,000 to 12.4, 5.0 and 11.2 ms, but at 120,000 it was then 9.8, 11.2 and 10.7, and the null handler's p99 32 to 68 ms. That was on
another machine of the same kind, so it shows no sure gain. Whether that lateness lies in the first second of these short runs was not looked into.

**What counts as a pause.** When one meta node of three fails, two thirds of the files go on, so the time without any answer would be nearly zero. The slowest append
would miss a pause during which appends are refused at once. `longest_pause_ms` is therefore taken for each file, over a slow append or an unbroken run of failed ones.
