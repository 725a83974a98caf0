# Suspicions about the commit path and recoveries

Unless a row says otherwise, the try was a story in the simulated rig.

| suspicion | result |
|---|---|
| A recovery from folders of different ages leaves a shard stopped | [fixed](../bugs/dropped-voter-stops-a-recovered-shard.md) |
| `quarry recover` gets 503 beside a frozen node | [fixed](../bugs/silent-node-fails-every-recovery.md) |
| It calls old folders empty while drained nodes are away | [fixed](../bugs/old-folders-are-called-empty.md) |
| After a recovery to before the stores were replaced, files stay unreadable, and the old stores cannot be removed | [fixed](../bugs/recovery-loses-slabs-that-have-moved.md) |
| With revived meta nodes, that recovery needs a second run | fixed, in the same entry |
| The marks of a node on an empty folder are not heard | fixed earlier; `TestAMachineWithoutItsDiskOutvotesNoWrite` has three meta nodes too |
| A restart just after an empty store's removal stops shards | did not show, with all three witnesses removed at the first moment: `TestAPowerCutJustAfterAWitnessIsRemovedStopsNoGroup` |
| The marks stop a copy although the stores have all that it lacks | showed with two frames in flight, and is right: such folders are surely a copy, and [must take no write](../bugs/copy-that-lacks-two-writes-stops.md). Power cuts at twelve moments of those writes stopped nothing. `TestTwoFramesInFlightStopOldFoldersButNoPowerCut` has both |
| A node that lacks its panel is handed the lead after it has lagged | [fixed](../bugs/lagging-replica-is-taken-for-an-old-one.md) |
| A candidate that once lagged cannot lead beside a stopped group | fixed, in the same entry |
| The status blames a meta node that only its gateway cannot reach | [fixed](../bugs/status-blames-a-node-for-its-own-link.md) |
| A machine resumes from memory with its store, while the only other one with a write is down | did not show in one story: nothing was answered until the other was back with the write. The fault model promises nothing here (row 4) |
| The root group waits for good after two stores are lost | did not show as a bug in 16 stories. It waited only if two of a panel's three died within 20 s, as documented, and `quarry recover` then started it. A seed with one lost store [is fixed](../bugs/old-meta-disk-and-lost-store-stop-shards.md) |
| A gateway that reaches one meta node stays slow | [fixed](../bugs/second-detour-is-never-found.md) |
| A cluster stays unhealthy for 40 s after its right folders are back | did not show when the outside check's seed 910901 was run again on real processes and busy cores: it was healthy in 5 s. Neither sighting kept its status, so the cause is unknown |
| After a cell has resumed from memory, a store needs a restart | [fixed](../bugs/resumed-leader-leaves-a-store-foreign.md) |
| After a rollback, stores outside the panel force a recovery | [fixed](../bugs/stores-object-for-unwitnessed-entries.md), except for a store that was entering a panel |
| Cells cannot vouch for each other | [fixed](../bugs/cell-starts-from-a-copy.md) |
| Cells miscount their outdated groups | did not show in twelve stories: folders, machines or memory from before a split or a merger, with three replicas and with five. Six of them are `TestAllGroupsCountAsOutdatedWhereverTheyHaveMoved` |
| A lost panel excuses delays in all shards | [narrowed](../replaced-tests.md#three-allowances-made-narrower). What it still excuses did not show in `TestALostPanelFailsNoRequestOfAnotherShard` |
| The bound on a founding's calls was loosened | no earlier form was ever committed. [The calls level off](../replaced-tests.md#tests-of-the-metadata-put-back-or-replaced), which the test now demands too |
| The budgets for storms replaced a stricter limit on all steps | not restored: [it fails with no fault](../replaced-tests.md#tests-of-the-metadata-put-back-or-replaced) |
| A seed of an upgrade had a storm | [open](../bugs/power-cuts-in-a-row-exceed-the-budget.md), with a test |
| `quarry node replicas 5` once gave up on a stalled gateway | [no gateway stood out](../fault-runs.md#the-command-that-gave-up-at-a-load-of-450): all commits took seconds |
