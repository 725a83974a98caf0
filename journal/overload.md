# No overload outlasts its cause

**The problem.** [The second shedder](surges.md) set its limit by latency: down a tenth when writes took over 1.5 times the usual, which it had learnt before the surge.
Where latency grows with traffic, that limit settled at the rate of the quieter time, and never lifted. A second loop probed long latencies, and missed short queues. A key's share was judged by what it had in flight.

**The test** is `shedder_seeded_test.go`: one or three gateways before shared nodes, a round trip that grows with the traffic and jumps in spells, refusals that cost CPU, and clients that repeat.
`files/recovery_test.go` sends five times the capacity of a link through the real gateway, as appends, batches, ingest, large puts and reads.

| seeds that fail, of 40 | before | now |
|---|--:|--:|
| a surge of 1.2 to 5 times the capacity: 90 % get through, and all is whole 10 s later | 9 | 0 |
| a pause is not shed | 2 | 0 |
| nodes that are 2 to 3 times as slow for 25 s | 7 | 0 |
| a steady load on jittery machines is neither refused nor held up | 10 | 0 |

Before, as little as 61 % got through a surge. The test of the real gateway passes with the old shedder too, once the links' bytes are bounded. Its latency does not grow below the capacity.

## The design

- **One probe** tells a queue from slow machines. It changes the limit for a moment, and sees whether the rate follows. Probes begin on whole seconds of the clock, since a gateway that probes alone only gives its share of a queue to the others.
- **Without a limit,** only a crowd is probed: over 1,024 writes whose number stays near its peak. Jitter makes none for long. The probe halves the rate, and the queue must then come back for a second.
- **Under a limit,** a probe raises it by a quarter each second, and it stays if that serves more. If under a quarter of the writes are refused, the limit is lifted every four seconds, to try.
- **93 % of what was served is assured,** whatever the limit.
- **A surge** is still told from a pause by counting, now as one credit.
- **Only a key that asks for more than its max-min share is refused.** Bodies count from before they are decoded.
- **A shard's queue** no longer counts its waiters. It leaves out the time in which nothing was answered.

It is no less code than before: about 600 lines, where there were 360. What went is the judging of a limit by an old latency.

## What was tried

| | |
|---|---|
| A limit that is always in force, with CoDel before it (on paper) | Its probes would delay every steady load that has over 1,024 writes in flight |
| Under a limit, halving it to measure the latency anew, as BBR does | With dear refusals 13,000 of a usual 16,000 got through, and the slowest write of the real gateway took 0.9 s. Probing upwards costs no rate |
| Assuring a rate of writes that begin | The first queue of a fivefold surge drained by a tenth of the rate, and a modest key waited 230 ms for seconds. Writes that end ahead of the rate now count against it |
| Assuring 90 % | 86 to 89 % of the capacity got through in a few of 40 seeds, as the measured rate is a little low |
| Two probes in a row as the proof of a queue | Gateways fell out of step, and each learnt the others' queue as usual |
| A crowd that ends at a third below its peak | Several of 60 jittery loads were refused. At 15 %, with one wave's time to come back, hardly any |
| Probing again at once after finding nothing | The probe's own backlog was found as a queue, and 8,626 writes were refused for slow disks |
| Probes alone, with no trial | On real processes at a load average of 400, jitter hid the gain of a quarter more. The outside test then refused 5, 2, 0 and 0 % from 10 to 50 s after its surge |
| A fixed 25 ms for requests that wait unread | Where an append took 156 ms, a wait of 46 ms had 38,581 of 300,000 refused. It now goes by the usual latency |

## What it costs at a rate that is served whole

A write's way in and out of the shedder took 272, 203 and 344 ns before, and 288, 346 and 292 now, alternately, at a load average of about 400. That is within the noise, and under 1 % of an append.

At 15,000 a second with `DELAY=10ms JITTER=10ms`, one run each at a load average of 150, the second ten seconds had a median of 112 ms and a p99 of 169 before, and 115 and 170 now. No quiet machine was at hand.

A steady load of over 1,024 writes in flight, with little jitter, is probed once in 64 s, and a few times when its latency has risen by half. Each probe delays the writes of about three latencies.

## On real processes

The outside test of a surge was right in four runs of six, two at a time on six cores at a load average of 400 to 650. In the other two, simulations shared those cores, and 5 and 11 % were refused.
There the cluster often served under the offered 18,000 a second while it refused nothing. So it was probably overloaded, but **six of six on a quiet machine have not been seen.**

Beside a flood of ingest, the steady key had 0.0, 0.3, 1.0 and 2.6 % refused, in four runs of different drafts at load averages of 150, 200, 400 and 600. In the last two the machine could not always serve that key alone.

## What is left

- A queue of a second or more, behind several gateways, can take ten seconds to be found. The test of slow nodes therefore lets writes queue for 2 s on average, and that of surges for 0.5 s.
- `ingest-flood-slows-other-keys`: a cluster that works at over 90 % of its capacity is slow for all keys. In simulation a steady key's slowest append goes from 20 to 93 ms. Only priority behind the gateway would give both.
- `long-transfers-are-not-shed`: large puts and reads take turns at a full link, and nothing refuses them. A refusal would also meet clients that wait for their answers, and only want many files at once.
- With refusals at half an append's cost, the simulated gateway gets 80 to 92 % of its capacity through a surge of a third more.
