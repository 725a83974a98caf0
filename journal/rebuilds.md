# Rebuilds that get quicker with the cluster

## The problem

Slabs went to neighbours in one of four rings, at any size. So the same few disks rebuilt a lost one, and 15 TB took over a day among 288 disks or 2,880.

## What was tried

The hours are those of the busiest disk at 29 MB/s, among 2,880, for one disk of 6+3 stripes. "Sampled" draws only about 200 of the disk's stripes, so chance adds an hour or two.

| rings | sampled | `BenchmarkRebuild` | sets of four disks that lose something |
|---|--:|--:|--:|
| 4 | 28 | 34 | 0.6 million |
| 240, and a stripe may begin anywhere | 4.1 | | 39 million |
| **720, cut into stripes that do not overlap** | 3.2 | 2.0 | 29 million |

The busiest helper is a neighbour in a ring either way, with about the same share. But overlapping stripes make four times the fatal sets, so cut rings buy more speed for less risk.
Copies keep their overlapping rings, one for every 40 stores. They have too few to be cut: where racks are uneven, a ring skips some stores, and those would get nothing. With one for every 48, a disk took 4.1 hours.

Under 60 stores nothing changes for stripes, and under 200 nothing for copies.

A ring takes some milliseconds to make. They were made anew for each version of the roster, which with hundreds would have been for almost each slab. They now last until a store joins, leaves or moves.

## The price

[docs/scaling.md](../docs/scaling.md#rebuilds) has the figures. Disks that fail independently lose data far more rarely, as the time at risk counts twice or three times over.
Disks that fail at one instant in all zones lose some data more often, and less of it each time. The expected number of bytes is the same.

## Idle disks

A server of 60 has 900 TB, and each byte of a stripe takes seven reads and a write. Spread perfectly over 2,820 disks at 29 MB/s, that is 24.4 hours, so no placement reaches a day.
A repair therefore gets two thirds of a disk that no user has touched for two seconds, in place of one third. Not all of it, as witnesses' writes are not counted as use.

That alone doubles only the bound. With three simulated hard disks and two fetches at a time, 64 MiB took 4.4 s for 5.8, as a fetch reads, confirms and writes each block in turn. Neither reaches 29 MB/s.
The rebuilding of a server has many more readers on each disk, and should come nearer. That was not measured.

## A server in a day

The bound left out the queues: a fetch waits for the slowest of seven sources, and a store makes two copies at a time. With those in the model, a server of stripes among 2,880 disks took 48 hours, not 38.
And "idle" was all or nothing, so one read in two seconds halved a disk's pace.

| hours for that server | users take a third | a tenth |
|---|--:|--:|
| a third of each disk | 48 | about the same |
| two thirds, less what users take | 48 | 29 |
| **and the slowest of the eight sources is left out** | 39 | 23 |

A disk that has staged an append within 2 s counts as wholly used, as each append waits for its fsync. That concerns only clusters without SSDs, which the model does not have.

Longer blocks would save seeks, but a user's read would wait three times as long behind one. Dropping the seventh source would let a forged fragment through. Neither was tried.

A first version of the model ran too briefly, and beat the lower bound: the fetches had not yet piled up behind the busiest disks.

On real processes, 28 fragments of 10 MB on two of 15 stores took 6.8 s, or 42 MB/s. The model has 69 with fragments of 16 MB and a queue that never drains. Appends had a p99 of 259 ms,
with the worst stall before the rebuild began, as the host withheld cores. So that run shows neither that they stay settled nor that they do not.

## Not done

- No run is large enough to confirm the model.
- Slabs that exist stay in their four rings until they are [merged](large-slabs.md), or their data has turned over.
- The target is still the next in a ring, and not the least busy store.

## A rebalancing that overshot

With the new rings, `TestStripesAreEvenedOutBySize` moved 1.10 times the surplus among 100 stores. The rings were not the cause: with the old ones it did so for six seeds of eight, and its own seed had been a lucky one.
Givers and takers are drawn by lot, so some went beyond their shares, and the next round undid that. A shard's plan now stops at a store's imbalance.

| bytes moved over the surplus, at worst of eight seeds | 100 stores | 101 | 74 |
|---|--:|--:|--:|
| by lot alone | 1.12 | 1.08 | 1.40 |
| takers stop | 1.07 | 1.07 | 1.03 |
| **both stop** | 0.94 | 0.93 | 0.95 |

The test has one shard. Many shards together can still overshoot. Holding each to its part of the imbalance would mend that, but slow a rebalancing down by their number where one has most slabs.

## The real rebuild, and the price of the spread

One small run has been compared with the model. Two of 15 stores of class `hdd`, in memory, were killed beside 2,000 appends a second. Their 288 MB were rebuilt in 6.8 s, which is 42 MB/s where the model has 69 for a long rebuild.
No append failed, but the machine was too busy to judge their latency. So expect up to twice these hours.

The wider spread has a price. By calculation, among 2,880 disks:

| compared with four rings of stores | copies | 6+3 stripes |
|---|--:|--:|
| sets of disks whose joint failure loses something | 18 times as many | 45 times as many |
| how often disks that fail independently lose something | a fifth as often | a hundredth as often |
| the chance of some loss if 1 % of all disks, in all zones, die at one instant | 17 % for 1 % | 21 % for 0.5 % |

Each such loss is smaller in the same proportion. The failure of a host, a rack or a zone loses nothing either way.
