# Tallies: surveys and strays at 150 million slabs

## The problem

Extrapolating from the run on 400 stores gave two million slab records a shard and a million copies a store. Two jobs
walked all of them. A survey compared every record with the stores whenever any store came or went, mended at most 1,024
slabs, and began again. A store asked about its copies at 410 a second, so promise 5 ended at about 200,000.

## Options

None of the losers was built; their figures are arithmetic.

| | why not |
|---|---|
| the record keeps owed deletions until the store confirms | It covers missed deletions only. Late writers need a list of young copies, and old disks a full round at each start: three mechanisms, and the last is still 40 minutes |
| an index by store alone | A death is cheap, but each restart costs a million `stat` calls, and it does nothing for strays |
| digests of ranges of ids, summed when asked | No new state but the index, yet each round reads all 450 million keys of it |
| **an index by store and bin, and a sum for each bin that both sides keep up to date** | chosen: one comparison serves the survey and the sweep, and finds all three kinds of stray |

A tally sums a hash of slab, copy and length. With 128 bins it is 1 KiB, and a bin has about 125 copies at the target.
An open slab counts as "growing" on both sides, so writes under way raise no doubt. A copy that repair has reserved counts
in a way that no store can match, so an abandoned one is always found. **A tally only chooses what to ask about.** Deletion
still needs the record's verdict; the simulation has the opposite as a planted bug.

A survey now keeps the ids of up to 131,072 slabs to mend, the most endangered first, and works through them without
surveying again after each 1,024. I did not make it mend while it walks: the walk is short, and the order is worth more.
A store that gives in a round of rebalancing gives bin after bin, so that its surplus is found without reading the rest.

## Measured

Real processes: three meta nodes, one shard, 12 stores in tmpfs, on 32 cores with a load of 50 to 120 from other work. A throwaway
program recorded 500,000 slabs of one byte through the shard's own commands, and wrote their files (a slab's three as hard
links). One store had a copy of all, and one of 3,759. One run before (a3e5580), two after. CPU is that of the meta
nodes and the other stores.

| | before | after |
|---|---|---|
| the small store restarts, three times: seconds until healthy, counted from 0.3 s after | 6.5, 15.6, 9.3 | 0.5, 0.0, 0.3; 0.3, 0.7, 0.3 |
| CPU seconds meanwhile | 16, 32, 19 | 0.7 at most |
| it is killed: seconds to the first repair (60 are grace) | 70.6 | 65.1; 66.1 |
| from the first of 3,759 repairs to the last: seconds; CPU seconds | 26.8; 60 | 3.2, 4.9; 9, 10 |
| 100 strays among the large store's 500,000 | 46 left after 600 s | gone after 4.9 s; 5.7 s |
| fsck, seconds | 107 | 15; 32 |
| all stores start after a long outage: seconds until healthy | 12.6 | 4.7; **22.8** |
| CPU seconds in an idle minute, with the scrub at full pace | 73 | 53; 49 |
| founding the cluster and recording the slabs, seconds | 36 | **82; 103** |

The price is the last row: each change of a record rewrites three tallies. That is about 0.1 ms more a slab, and a real one has
megabytes. For the 22.8 s I have only a guess: a survey that begins while a store is down goes through all its slabs, even if it returns meanwhile.

The store's engine alone, on ext4 with a million empty files and warm inodes, twice each: it opens in 5.1 and 8.8 s (before: 6.8
and 12.0) and keeps 65 MB (53). A page of its list takes 13 to 18 ms; it took **3 s**, as each page read and sorted the whole
directory. Nobody had seen that, and it made fsck quadratic. Not measured: a cold disk, and 400 stores with this many slabs.

## What I had not thought of at first

- The old survey asked the directory, and so noticed a file that someone removed under a running store. A tally comes from
  memory. So a store now goes round its directory by itself, slowly.
- Moves found store by store would have filled the plan from the first store alone, and a drain of a rack would have run
  as one stream. Each store now has a share of the plan.
- A shard knows no racks, so no index finds a slab that crowds one. Each survey reads 16,384 more records for that.
- A tally cannot see a gap that an old disk has filled again, as the length is the same. That stays with the scrub.

## Stripes left short

A store lost while the spare was being removed left stripes a fragment short until an operator added a store. A stricter
check in `remove` would not cover a loss a second later. Now such stripes are repacked into a narrower code, as on a drain.
The old objection was that a reboot would rewrite all cold data twice. So it begins after five minutes and takes 64 slabs
of a shard at a time, and a store that returns stops it. It waits while a store is four fifths full, as three copies take
twice the room of 4+2. The simulation used to avoid this case: it lost a store only if there was a spare, and its operator added
one otherwise. Both are gone.

## Evening out stripes

It had no test. One on the planner alone, with 3,000 stripes of 1 to 32 MiB and one new store, found two faults.

| | the new store got | cause | now |
|---|---|---|---|
| 14 stores in 4 racks | 73 % of its share, and 30 rounds did not end | a fragment could not go to a rack with more of them than its own, even where that was within the even spread | 93 % in 3 rounds |
| 40 stores in 10 racks | 81 % | a surplus under 1 % counted as none, and one store's lack is a small surplus on each of many. This held for plain copies too | 87 % |

The second still falls short of the 92 % aimed at. My guess is that nine stripes in ten already have a fragment in the new store's
rack, so most draws are wasted, and rounds end once they gain under 5 %.

## Not built: a third copy for a slab that cannot close

While a shard is down, nobody knows how far its commits reach into a staging slab. A new copy could be made from what the
two survivors have, but putting it in place disowns the third. If both survivors were short or rotten there, that
third was the last good one, and nothing could have told. It needs a fourth place in the record, and so was left.
