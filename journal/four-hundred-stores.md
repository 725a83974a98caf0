# The run on 400 stores

## The questions

The [rehearsal](large-run.md) had two cells and 20 stores. Counts on one machine say that no node's work for an append grows with the cluster, but only 400 stores on machines of their own can show these:

1. Do five cells take 300,000 single appends a second for 15 minutes, with a flat backlog, every answer right and a p99 of 50 ms? What does an append cost in CPU?
2. What does a power cut of a rack of 40 stores, with meta nodes and gateways, do at that load?
3. What stops 670,000 appends a second in batches?

480 machines are the fewest that have 400 stores, and the cells, gateways and drivers for that rate.
One cell on 29 machines goes first, for a few minutes: do the present build and the scripts work, and how busy are the machines' hosts?
