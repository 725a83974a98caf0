# Metrics at the edges

**The problem.** Enough metrics to run a cluster by, at no cost to an append, and none inside the simulated code.

Counters in each package would have meant handing a registry through every floor. Instead a real process wraps the three
things that a node is handed or serves (its doors, its calls and its directory), and reads the rest from state that
exists anyway, when it is scraped. One number had to be added to the state machine: garbage. The holds already knew it,
but summing them means a scan at each scrape, so the shard's summary keeps the sum, and the property test of the holds
checks it.

**Cost.** Recording an append takes 51 ns and no allocation (`BenchmarkServedAppend`). At 10,000 appends a second
Prometheus's client had 0.4 % of a gateway's CPU profile, 0.7 % of a meta node's and 0.4 % of a store's; these are few
samples, and leave out the reads of the clock. The driver counted 200,070 appends, and so did the gateway. A node's
`/metrics` is 28 to 52 KB with 400 stores, as no label names a peer.

**Outcomes** were the native door's error codes. S3 has other codes, so a rule would have had to list both; there are now
five, the same at each door. A client that hangs up is `abandoned`, not `failed`, or each ended follow would count as an error.

**What went wrong.** A wrapper hides the optional methods of what it wraps. The first one hid `Evict`, which had been
added to files minutes before, so for a quarter of an hour real stores kept copies in the page cache that they meant to
drop. Nothing else failed. A test that compares the two method sets by reflection found it, though only when it was
next run: it had passed before the rebase.

**Not checked.** The dashboard has not been opened in Grafana. Each of its queries returns data from a real Prometheus
that scrapes a real cluster. The alerts' thresholds are judgement; their unit tests show only that each rule is quiet and
fires on made-up series.
