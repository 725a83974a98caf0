# Rehearsing the run on 400 stores

## The questions for separate machines

Processes on one machine share a disk, a kernel and a clock, and a killed one closes its connections. So they leave these open:

1. Do the scripts and the driver carry a whole run, over TLS and between real hosts? What does an append cost each role there, which sizes the large run?
2. When a rack, a meta node and a gateway lose power, with unsynced writes lost and no connection closed, is every answer right, and is no append slower than 2 s?
3. With two cells, does the design go around machines that stutter?
4. With most stores capped at 100 operations a second, do a few SSDs keep the p99 within 20 % of SSDs alone?

About 40 machines are the fewest that have two cells, with panels of their own, and five racks.

The first trial raised a fifth, as the median was 32 ms: which of the commit path's timers and bounds cost latency where a round trip takes 2 ms and machines lose time to their hosts?
