# Suspicions about contended names

- Contended renames starve on slow disks, and some of 100 publishers get 503. Both showed in simulation, and are [fixed](../bugs/often-replaced-name-starves-its-links.md#reads-slow-commits-and-crowds). On real processes on a very busy machine, with 300 ms added to each fsync of all meta nodes, none of 18 renames among three names ran out of time, and the longest took 14 s. But three got 503 [as stalled](../bugs/waiting-write-is-refused-beside-renames.md). Their steps were not traced.
- A bearable fault in `TestPromisesHoldWhileTheClusterChanges` lasts up to 60 s on a slow machine, where it lasted 20. It was not put back. With no fault and commits of 600 ms, a simulated contended rename still takes up to 33 s, and the old form allows 15.
