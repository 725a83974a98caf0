# The parts of a shard

`catalog.Shard` had over 110 methods in 25 files, and any of them could touch any key. Nothing in the struct said what a shard consists of.

## What was done

The methods were grouped by the key spaces that they write. That gave 14 parts: `catalog/state.go` lists 13, and the receipts belong to the
`Shard` alone. A part has fields for the other parts that it uses, and none for the `Shard`, so the compiler keeps their order. `Shard` keeps 39
methods: the dispatch, and the commands that concern several parts, such as a user's change or a swap.

A `View` has the same parts, without a writer. Before, a query that wrote would not have compiled; now it would panic. A reading and a writing
type for each part would have kept that check and doubled the types. That was not built. Nor were packages for the parts, which share the
generated records, the summary and the budget.

## What it cost

The package grew by about 210 lines, mostly the types and their comments. Eight seeds of the simulation gave the same traces before and after.
`BenchmarkApply` in `meta`, three alternating runs on a busy machine, with medians:

| rounds applied at once | CPU an append, before | after | allocations an append, before | after |
|---|---|---|---|---|
| 1 | 10.9 µs | 10.4 µs | 6.85 | 6.85 |
| 40 | 6.0 µs | 5.7 µs | 6.46 | 6.46 |

The differences in CPU are about as large as those between runs.
