# `--retain 2555` protected files for 43 minutes

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** The command succeeded without a word.

**Cause.** A bare number counted seconds, as for a lifetime.

**Fix.** `--retain` needs a unit, and refuses `6m`, which may mean months. `--trash` refuses each bare number that could be days.

**Tests.** `internal/cli/testdata/retention.txtar`.
