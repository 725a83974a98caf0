# `quarry append` dropped a producer's last lines after SIGTERM

**Found by** a tester of the clients, on real processes.

**How it showed.** A pipeline got SIGTERM while the gateway stood still for 0.7 s. Of the 200 lines that the producer wrote in the promised half second, 66 were stored, and the exit code was 0.

**Cause.** The command read ahead for 64 reads, however short. The half second ran on while it waited for the cluster, and it then ended without a look at the pipe.

**Fix.** It reads 4 MiB ahead, as documented. Only time in which it watches the pipe counts towards the half second.

**Tests.** `TestShortLinesAreReadWhileASendIsUnderWay` and `TestASlowClusterDoesNotShortenAProducersLastWords`.

**Cost.** None.
