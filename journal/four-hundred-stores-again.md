# 400 stores, with the rebuilt paths

## The questions

[One cell](one-cell.md) takes 60,000 appends a second on separate machines, and why it misses its bounds is known. [The earlier run](four-hundred-stores.md) at the target's size had the old paths. Only that size can show these:

1. Do five cells take 300,000 single appends a second for 15 minutes, with a million open files and 1 TB stored, at 200 µs each? How far is their wait above a bare program's, and in which phase?
2. How far toward 670,000 does the rate go, and what stops it?
3. What does a rack's power cut do at that rate, with the wider placement and the new pace of repairs?

A rehearsal goes first, for a few minutes: two cells, and 400 stores as processes on 20 machines. Do the present build and the scripts work with so many stores?
