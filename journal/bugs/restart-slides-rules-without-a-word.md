# A restart from before version 11 changed rules without a word

- **Found by** an outside test of upgrades, before any release had it.
- **It showed:** A rule that counted from a file's creation counted from its last write afterwards.
- **Cause:** The restart now reaches version 11 by itself, and only the finish had listed those rules.
- **Fix:** The roster notes them, and `quarry status` and the next finish name them.
- **Test:** `TestRulesOfAnEarlierVersionComeToCountFromTheLastWrite`.
