# While a shard was down, scans left other open slabs unfenced

**Found by** a tester, by reading, and then shown on a simulated cluster.

**How it showed.** One shard was stopped, and a store got an empty disk. Two minutes later, the running shard still took commits to open slabs that had lost a copy there.
A [paused writer](paused-writer-commits-lost-copies.md) could so have committed chunks without copies. The status was not healthy meanwhile.

**Cause.** Once a shard had not answered for one open slab, the scan skipped all later ones, so as not to wait for it again.

**Fix.** The scan comes back to them at its end. Those that only its own shard may name are examined as ever. The others are doubted as ever, and fenced in the shards that run.

**Tests.** `TestASilentShardLeavesNoOtherOpenSlabUnfenced`.

**Cost.** While a shard is down, a scan asks the stores about all open slabs, and takes two seconds more for each 256 that it doubts.
