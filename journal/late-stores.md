# Stores that are late

**Problem.** An append needs all three copies, and was hedged only after a fixed 40 ms, to a slab that first had to be recorded. A store that stood still for 20 ms in every 100,
or took 30 ms more for each fsync, was never avoided. On separate machines every store has hiccups, and a bare program that took the first three of four copies had a third of the p99.
An [earlier hedge](slow-machines.md#in-the-simulation) was thrown away, as it left the p99 where it was.

**Decision.** A busy writer keeps up to three standby slabs, hedges to one by the measured time, and shuns a store that is often late.
[The architecture](../docs/architecture.md#when-something-fails) has the rules. Nothing changes on the wire or the disks.

## The two ways, in the simulation

One gateway and one meta node, 400 appends a second at random times, stores' fsyncs of 1 to 2 ms, and 30 s from the fault's third second on. One seed each, in a throwaway test.
A stop meets a store as a witness too. Each cell has the p99 in ms, and then the copies that were written of each staged byte, where those are not three or four.

| twelve stores | as it was | first three of four | one standby | up to three, as kept |
|---|--:|--:|--:|--:|
| no fault | 11.1 | 10.9 | 10.9 | 10.9 |
| one stops for 20 ms in 100 | 24.7 | 10.7 | 11.0 | 11.1 |
| one stops for 100 ms in 500 | 10.9 | 10.8 | 11.0 | 11.0 |
| one's fsync takes 30 ms more | 35.2 | 11.0 | 11.1 | 11.0 |
| all stop at random, for 15 ms on average: 1 % of the time | 16.2 | 14.1 | 14.3; 3.04 | 13.7; 3.03 |
| 3 % | 31.2 | 15.9 | 17.1; 3.09 | 16.3; 3.10 |
| 10 % | 54.9 | 23.5 | 43.8; 3.15 | 22.8; 3.33 |
| slabs in that last run | 176 | 25 | 380 | 39 |

| four stores | as it was | first three of four | one standby | up to three, as kept |
|---|--:|--:|--:|--:|
| no fault | 11.2 | 10.9 | 11.0 | 11.0 |
| one stops for 20 ms in 100 | 25.9 | 11.0 | 11.0 | 11.1 |
| one's fsync takes 30 ms more | 36.2 | 11.0 | 11.0 | 11.2 |
| all stop at random: 1 % of the time | 42.0 | 11.9 | 40.1 | 12.6; 3.04 |
| 3 % | 43.6 | **15.3** | 46.4 | 30.7; 3.05 |
| 10 % | 66.0 | **43.9** | 66.2 | 62.4; 3.01 |

The fourth copy also takes 0.2 ms off the median. With four stores that all have many hiccups it is clearly better, though in the last row the prototype opened 5,202 slabs, and had a median of 18 ms.
Probably one wait of 40 ms has a store avoided there, which ends three of the four possible slabs.

## On real processes

`scripts/stutter.py --seconds 12`, once, in memory, on seven cores of a machine whose other cores were overloaded. No request failed.

| p99 before and from the fourth second on, ms | stops for 100 ms in 500 | 20 in 100 | fsync 30 ms longer |
|---|---|---|---|
| store | 13.9 → 11.7 | 15.3 → 10.4 | 19.8 → 12.0 |
| witness | 18.3 → 23.4 | 19.2 → 17.4 | 27.1 → 22.8 |
| follower | 28.7 → 26.0 | 38.4 → 28.8 | **24.7 → 79.9** |
| leader | 14.7 → 20.6 | 17.2 → 19.8 | 14.5 → 18.6 |
| two leaders | 21.6 → 16.8 |  |  |

The one miss came while the host withheld 2.4 cores, and was not repeated. The waits before the faults are two to four times those of a quiet machine, so this shows less than it should.
An earlier run of the first version, whose loads overlapped, missed for a store that stopped for 20 ms in 100 (9.6 → 23.0). Three later ones did not, and the cause is not known.

**The CPU and the disk's bytes were not settled.** One run each of the default four stores on one disk, at 15,000 appends a second for 25 s, had medians of 40 to 235 ms and up to 1.7 cores withheld.
The stores took 50 µs an append as it was, 53 with standbys, and 59 with four copies. The disk was shared with other work. In the run with standbys, 32 of 4,002 batches were hedged.

## Why not the first three of four

[The prototype](first-three-of-four.patch) applies to b446dc19. Each copy is a prefix of its slab, so the three longest have every acknowledged byte, and the fourth catches up with one append.

- It always costs a third more staged bytes and fsyncs, where the standbys cost that only as far as stores are late.
- With three racks or zones, two of the four copies share one. The first three would then not be in distinct ones, unless the write waits for the two lone stores after all.
- **The prototype is only fit for measuring.** Repair, `fsck` and readers take a short copy for damage, and a record with four copies for too wide. A writer that dies leaves no word of which copy was behind.
  Each of those is a rule on which the stored bytes depend, and would need a new version.

## Each part by itself

| part | without it, in the tests of `storage/chunks` or the runs above |
|---|---|
| Standbys | With 1 % of the calls 30 ms late, the p99 goes from 6.5 to 35 ms. Every ten seconds, a write also waits for the commit of a new slab |
| Shunning | With one standby among four stores, a disk that is 30 ms slower stays in use: 36 ms. By itself it mends that case, and no random hiccups. It is all that a writer of under 16 batches a second has |
| The patience follows whether hedges win | Where a third of the calls are 4 ms late, so that no hedge helps, the stores get 5,248 appends for 2,298 copies. With it, under 5 % too many |
| The loser goes on, and stands by again | Not measured alone. A slab for each hedge would be about ten a second, each of which every shard must fence |
| Three standbys, and 200 ms for a loser to catch up | The last two columns above |

## Traps and wrong guesses

- **A standby must have bytes.** Repair stops a writer by closing its copies. A copy that does not exist cannot be closed, so the writer would go on in a fenced slab, and have every commit refused.
  So a standby begins with a chunk of one byte. That also takes the making of its files out of the users' way.
- **Lateness is measured against the same write's first answer.** A bound on the whole time cannot tell a late store from a long batch, a busy gateway or a shared disk.
- *Wrong guess:* that a store which has lost more than its slab's two others stands out. Where all calls took 0 to 60 ms at random, 100 appends then went to nine slabs. It now takes three times as much.
- *Wrong guess:* that a late store can be treated like a failed one. That may put two copies into one rack. Shunning only breaks ties between places that are spread equally well.

**Left:** witnesses are still hedged after a fixed 10 ms, which is what remains of the p99 with twelve stores. Two stores of one slab that are late alike shield each other from being shunned.
A store that is alone in one of three racks is waited for, up to 40 ms.

## A restarted store's room

A restarted store reserved only the stored length of its staged copies, although [primed records](primed-staging.md) grow in their repack. In a test, 2.5 MB stayed free where 4.7 were needed.
It then asked the shards' holds what compression had saved on the live records, and reserved that too. That is too much for ingested records, which are staged as their repack stores them.
In a simulation with repacking paused, a restarted store that held only those called itself full at 13 %.

| option | verdict |
|---|---|
| write the exact growth beside each copy | It costs each batch another write |
| have the holds count primed records apart | The metadata cannot tell those from other compressed records of up to 64 KiB, unless each append's entry grows |
| **the writer reports a slab's growth when it leaves that** | Kept. It sends that command anyway, so appends cost nothing more, and the count is what the stores had before their restart |

The holds' count still stands in until the report comes, which is seconds, and for the last slabs of a writer that has died, until those are repacked.
*Wrong guess:* that no report comes for a closed slab. After a store's restart, repair closes its open slabs before their writers leave them.
