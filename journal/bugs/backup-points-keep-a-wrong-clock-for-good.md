# One backup with a fast clock misdated all later points

**Found by** an outside test of backups, on real processes.

**How it showed.** After one round on a host that was a year ahead, `restore --at` brought the point from before that round, and `prune --keep` dropped nothing.

**Cause.** A point's id was both its order and its time, came from the host, and never went below the id before.

**Fix.** A round goes by a gateway's clock if its own is off by over three seconds, unless that would put the point before the newest. If an id still lies ahead, `dates/` has the point's time, and a point counts as finished no later than the next. A prune whose clock is over a day past the newest point counts from that point.

**Tests.** `TestPointsAreDatedRightWhateverTheClocksHaveSaid`, `TestARoundGoesByTheClustersClockAndWarnsOnce`, `TestAPruneWithAFastClockKeepsItsSpan`.

**Cost.** Two small requests a round, and one listing for each command that reads points. After backups have stopped, a prune keeps the last span of `--keep`. Points that an earlier release has misdated count as finished just before the first new one.
