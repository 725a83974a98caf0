# Other faults exceed the budget

**Found by** seeds 3302020 and 3302022 of `TestTrash` on a52af1c0.

**How it showed.** After a crash, an old disk and a rotten log, a meta node made 37,071 steps for 569 requests within 30 s. With a bad network and failing disks, one made 3,405 calls to its panel for 151.

**Cause.** Not traced. Neither seed has [a power cut](power-cuts-in-a-row-exceed-the-budget.md).

**Fix.** None has been tried: this is open.

**Test.** `TestFaultsOfDisksAndNetworksStayWithinTheBudgets`, which is expected to fail.
