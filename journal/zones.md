# Zones

## The problem

The roster had one label, the rack. With twelve racks in three zones, 24 stores and five replicas, freezing one zone made 51 to 85 % of the cold files
unreadable, and silenced 3 to 8 of 16 shards. By their layouts, a quarter to a third of the cold files would have gone for good with it.

Calling each zone one rack kept all readable, but had two costs. Repair took the outage for a loss: after five minutes all cold files had been
rewritten from 6+3 into copies, and the living stores held 2.5 times as much. And nothing below the rack was known, so 45 % of the stripes had two fragments on one server.

## One path, counted in one place

Slabs, stripes, replicas, cells and panels each counted racks in a map of their own. `base/domain` now does that for a path of zone, rack and host.
The domains nest, so the sets that keep the caps form a matroid, and taking the least crowded store each time is optimal. A test tries every subset of 300 random clusters, and finds no better choice.

Within the caps a shared host counts as worse than an uneven zone. The other order would put two fragments on the only server of a small fourth zone, to gain an evenness that no promise needs.

A cluster without zones has one zone with an empty name, which ties everywhere. 48 runs of the simulation gave the same traces before and after.
Its new stripes do avoid shared hosts. Its old ones are not moved for that, as an upgrade should not start days of copying unasked.

## Where a node's zone is kept

| option | |
|---|---|
| in each identity, like the class | Needs an edit and a restart of every node, and for days the cluster is half in zones. A store could also name a zone of its own |
| a table of racks in the roster | Every count would need the roster beside the node, and a newcomer in a new rack has no row until somebody adds it |
| **on the node in the roster** | One command sets all. The identity's word counts only at joining, and only if the rack has no zone yet. Chosen |

`quarry init` does not change the zones of nodes that exist, because that moves data. It prints the command.

## While a zone is away

- **Waiting has no time limit.** Any limit is a guess, and the wrong guess fills the cluster. With the zone declared, the living stores held 1.00 times as much after seven minutes, and all stripes were still 6+3. In the twelve racks, no file was unreadable and no shard silent.
- **Away means that all its stores are down.** "Most" would also hold back the repair of two dead disks in a zone of three.
  Machines return one by one, so the others' minute of grace begins anew with the first.
- **A scan skips the zone's stores.** They have a part of every slab, so each scan would read every record, for hours in a large shard, and the repair of a
  further fault would wait behind it. The rack scan, which goes through all records in short stretches anyway, counts the waiting slabs and finds those with one copy left.
- **Replicas and panels do move,** as they do for a rack. They are small, and three of five replicas would otherwise stop at the next restart. The price is that for a short while after the return one zone has a majority.
- **A lost zone stops counting,** so its fragments are rebuilt in the others, at 1.5 times what those held. Keeping the cap would turn the stripes into copies, at 2.5 times or more.
  The mark is on each store, and ends when that reports again, so nobody has to take it back.

## A zone that is partly back

The first store to return ended the wait. A minute later the others' copies were piled onto it, and after five the stripes were narrowed.
The roster now marks the stores that are still down, and the zone stays away until most of its stores are up
([at first](bugs/zone-stays-away-with-most-stores-back.md), while over two and over a quarter were down).

- A rule without memory, such as "under half are up", cannot tell this from a zone that loses disks one by one.
- Waiting for every store would leave a disk that died in the outage unrepaired until an operator acts. Two is what the fault model repairs by itself.

## What remains

- 6+3 in three zones has no margin during an outage. A code such as 5+4 would have, at 1.8 times the data for 1.5. It was not built.
- A third zone that begins with one or two stores makes all stripes too wide, and they are repacked, as with a third rack.
- A slab gets one move in each round of the rack scan, so a stripe that needs three takes three rounds.

## The placement at two sizes

The real placement chose the stores of 30,000 slabs, on servers of ten disks in twelve racks and three zones (`go test ./internal/storage/placement -run - -bench PickInZones -benchtime 30000x`).

| disks | zones | copies that one zone would take with it | 6+3 stripes that it would | stripes with two fragments on a server | choosing a stripe's stores |
|--:|---|--:|--:|--:|--:|
| 360 | not declared | 5 % | 69 % | 0 | 21 µs |
| 360 | declared | 0 | 0 | 0 | 17 µs |
| 3,600 | not declared | 6 % | 72 % | 0 | 128 µs |
| 3,600 | declared | 0 | 0 | 0 | 121 µs |

The caps do not depend on the cluster's size. A shard finds the slabs that need to move by reading all its records, about two million an hour, and moves one copy of a slab in each such round.
By extrapolation, giving zones to 1.5 PB in 280 million slabs and 64 shards takes at least three rounds of two hours, or as long as the copying takes.
