# An append in four round trips

## The questions

One machine cannot answer these, as its nodes share their hiccups and a round trip takes 50 µs. One cell is the smallest cluster that can.

1. With a made-up delay and jitter, three quarters of all entries wait for a second check of the time. Do they on real machines?
2. How far above `compare/floor` are the median and the p99 at 50,000 appends a second, before and after the changes, on the same machines?
3. Does the cell take 100,000 a second, with repacks on time?
4. Do its leaders stay where they are, and does it serve its load whole again after a surge and after the leader's death?
