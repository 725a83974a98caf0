# A lossy network takes a meta node over its budget of work

**Found by** new seeds of the simulation on b107d62d.

**How it showed.** Two seeds failed with "a storm of messages". In the last half minute or so of each, the busy node's polls of its panels were counted, and the shards' commands.
Commands of one kind in one millisecond count once.

| | `TestUpgrading` 730038 | `TestReshaping` 730105 |
|---|---|---|
| over the budget | 3,773 calls of `store.Witness` for 243 requests | 24,831 steps of one meta node for 161 requests |
| the network | loses a tenth of the messages, and then is slow | loses a fifth of the answers |
| besides | one of three meta nodes is paused | all five replicas are being replaced |
| stores in a panel | 9 | 5 |
| polls of a store, and the log entries that they ended with | 3,252 for 564 | 1,334 for 445 |
| polls that repeated a store and an entry | 2 % | 11 % |
| changes, new slabs, fences | 213, 79, 35 | 145, 126, 35 |
| share of the budget in each window, with the limit lifted | 74, **126**, 90, 40, 25 % | 54, 77, **103**, 53, 33 % |

**Cause.** The work is spread over the window, and no loop was found. A writer leaves its slab when a call to a store fails, and each new slab is created, fenced and closed through the log.
With the steps of renames, that makes two or three entries for each request, and each goes to a majority of the panel at least. That is five calls in a panel of nine, while the budget grows by four a request.
The second seed resembles [an earlier one](simulation-storms.md#a-storm-with-few-requests), but its steps were not traced to their tasks. With the limit lifted, both pass every other check.

**Fix.** A writer repeats a call whose connection broke, twice at most, before it leaves the slab. A store accepts the repeat of a growing copy's last addition if it has those very bytes, and syncs again.
After a failed fsync or a restart it refuses, as before. The budgets are unchanged.

The first seed was replayed on 690b8e7a with the limit lifted, and the fix switched on at different times:

| from | share of the budget in the first four windows |
|---|---|
| never | 74, **126**, 90, 40 % |
| 30 s, where the second window begins | 74, 64, 33, 58 % |
| 20 s | 77, 76, 81, 70 % |
| the start | 77, 52, 31, 58 % |

**What remains.** A call that meets silence is still hedged with a new slab, as no write should wait for it. That is half of the simulation's losses.

**Cost.** A store that dies during a write is called once more. Before version 10, a store refuses the repeat of what it has taken, which costs a slab as before.

**Tests.** `TestABrokenConnectionCostsAWriterNoSlab` and `TestARepeatedAppendHidesNoFailedSync`. In `TestBrokenConnectionsToStoresAddLittleToTheCallsToAPanel` the losses add 3 % to those calls, and 97 % without the fix.
