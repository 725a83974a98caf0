// Package appends is the way of every small write from its request to its commit. The writes of many
// requests gather into a batch, and one goroutine takes that through two steps:
//
//  1. Its bytes, which each request has compressed for itself (press.go), are appended to a staging slab, on three stores.
//  2. Each shard is sent its part of the batch, as one log entry.
//
// A request hears once, of its shard's reply: Commit sleeps until then, and Begin has it call back. What a write
// means, and what follows a refusal or a redirect, is up to package files.
//
// # Batching
//
//   - The gateway writes all the small bodies that arrive together as one batch. A lone writer or a light load never
//     waits for a batch to fill. Under a heavier load, batches leave up to 5 ms apart, and more often if they would
//     have over 256 writes.
//   - The gateway sends a batch's commits in one call to each meta node, for all the shards that this node leads. The
//     node proposes them together, so they share its packets and every replica's fsync. A shard that is slow or has a
//     new leader is retried by itself, and delays no other.
//   - From 10,000 appends a second on, a delete waits for the next batch and shares its round.
//   - The shards of a busy cell have one leader, which has two rounds under way, besides those that a slow network
//     holds. All that comes meanwhile, from all gateways, is the next round: one entry for each shard, in one write to
//     each log.
//   - Several busy gateways start their batches on a common grid of a leader's clock, so that their commits meet in one
//     round, and one check of the time serves them. While reads are many, their confirmations leave with that round
//     too, and so do repacks. A lone gateway's rounds are shared from 10,000 appends a second on. No answer depends on
//     the grid.
//
// # Primers
//
// A gateway stages an append of 128 bytes to 64 KiB compressed against a primer: a sample of recent records and
// Huffman codes that fit them, 1 to 2 kB for usual logs. Each record stays one chunk, and is decoded and compared
// before it is staged.
//
//   - Stored lengths would give a primer's text away, so ?layout shows a limited key none for staged bytes, and a
//     primer belongs to one access key and bucket. A gateway trains one for each that appends 80 KiB in 10 s, for at
//     most 256 at a time. It uses a primer until its oldest text is 20 s old, and so deleted text goes with the
//     staging slabs of that time.
//   - A slab gets a primer as a chunk ahead of the first record that needs it. The record names its offset and its
//     hash, which the record's MAC covers. Readers cache primers by hash. If a primer is lost in all copies, so are
//     its records.
//   - A record is staged as it is unless that saves an eighth, and it and its primer together take at most four times
//     its length. That keeps the bound on what a read fetches. Ingested appends from 4 KiB on that have no primer get
//     zstd.
package appends
