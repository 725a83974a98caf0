# `quarry node replace` said "add one first", having added one

- **Found by** an outside test of the operator's commands.
- **It showed** with two dead nodes of a role and none to spare.
- **Cause:** the refusal is right, as the drain could not finish, but it did not name the other dead node.
- **Fix:** it names those, and says to replace them and to run the command again.
- **Cost:** none.
- **Test:** `TestARefusedDrainNamesTheOtherNodesToReplace`.
