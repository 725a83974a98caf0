# A cell took writes on an old copy while another cell's stores were away

**Found by** reading, when [cells](../cells.md) were built. The first story that tried it showed it.

**How it showed.** All meta machines went back by seconds, in which only one cell had changed, and that cell's panel was down. The other cell started and acknowledged writes.
Once the panel was back, it objected. The operator could then no longer put all the right folders back, as those lacked the new writes.

**Cause.** Groups waited for another only if some store that answered knew it to be outdated. With one panel for all, that was enough, since they needed the same majority themselves.

**Fix.** Meta nodes that compare their logs also name each replica's panel, and say whether it is confirmed. No group starts on restarted replicas while another has no confirmed one and lacks a majority of its panel.

**Cost.** After a power cut, a cell whose panel stays down keeps the other cells waiting too, until its stores return or the operator runs `quarry recover`. A cell that runs is not stopped.
Two fields in a message, so the fix needs `quarry upgrade finish`.

**Test.** `TestNoCellStartsFromACopyWhileAnothersPanelIsAway`.
