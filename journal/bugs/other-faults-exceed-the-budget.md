# Other faults exceed the simulation's budget (open)

**Found by** seeds 3302020 and 3302022 of `TestTrash` on a52af1c0, and 4403128 of `TestReshaping` on ccbb8ec9.

**How it showed.** One meta node used up a budget of steps or calls within 30 s. None of those windows has [a power cut](power-cuts-in-a-row-exceed-the-budget.md).

**Cause.** Each step and call was counted by its caller. There is no loop, and no retry without a pause. All three clusters have nine stores or more, and the budgets do not grow with the panel.

| seed | what it made | why |
|---|---|---|
| 3302020 | 37,071 steps for 569 requests | Plain load. After the faults one node led three groups of four. It made about 920 rounds of changes and 780 of reads, each with the five calls of a bare quorum. Those are 44 % of its steps |
| 3302022 | 3,405 calls to the panel for 151 requests | Each message took up to 30 ms, and some were lost. A poll asks two more stores after 10 ms and all after 50, so a change often cost nine calls or more, and not five |
| 4403128 | 24,621 steps for 154 requests | The same delays with heavy losses for 13 s, while a meta node was replaced and a store had an old disk. When the network healed, the repairs and moves that had waited took 7,000 steps in two seconds |

**Two fixes, built and left out.** Each was run on 40 seeds with ten stores or more, under the network of 3302022 throughout, and with the limit lifted.

| | seeds over a budget | calls that tell the panel, for each request | requests made |
|---|--:|--:|--:|
| as it is | 8 | 15.0 | 53,038 |
| for 250 ms, no store is asked again while a call to it is under way | 7 | 14.8 | 52,694 |
| spare stores after 70 ms, all after 140, and repeats 250 ms apart | 0 | 13.2 | 42,479 |

The first gains nothing. The second stays within the budgets largely because the clients get a fifth less done, and one silent store would hold up a request seven times as long.
Neither touches the load of 3302020. Pauses that follow the measured round trip were not tried. No run broke another promise.

**Test.** `TestFaultsOfDisksAndNetworksStayWithinTheBudgets`, which is expected to fail.
