# Old folders were called empty while the drained nodes were away

- **Found by** an outside test of recoveries with cells, as a lead.
- **It showed** after the root group's nodes were drained and stopped, and the others went back to a copy from before. The status and `quarry recover` called the folders empty, and the advice was how to give up all data.
- **Cause:** the gateway's roster names the root group's new holders. All of those answered, and had no replica.
- **Fix:** if some folder has a replica and some meta nodes are silent, both messages name those nodes. The refusal stays, as no recovery can do without the root group.
- **Cost:** none.
- **Test:** `TestARecoveryNamesTheDrainedNodesThatHaveTheRootGroup`.
