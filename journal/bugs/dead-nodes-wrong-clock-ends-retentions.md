# A dead meta node's wrong clock went on voting

- **Found by** an outside test of wrong clocks, on real processes.
- **It showed:** A node with a fast clock was stopped. Much later another clock jumped 60 days for five seconds, and files under a retention of 30 days could be deleted.
- **Cause:** Once a peer was evidently down, its last reading counted in full, for good.
- **Fix:** A silent peer's reading never takes the time beyond what was agreed. It only widens the doubt, as that peer may have been the first to be right.
- **Cost:** While the two live clocks disagree in that way, a file that expires between them gets 503.
- **Test:** `TestADeadNodesWrongClockHelpsNoOtherToMoveTheTime`.
