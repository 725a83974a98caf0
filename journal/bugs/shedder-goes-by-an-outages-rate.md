# After an outage, the shedder went by the outage's rate

**Found by** an outside test of the new shedder, in two runs of three.

**How it showed.** Two of three meta nodes were frozen for 24 s under 6,000 appends a second. The gateway then served 7,000 to 12,000 a second, until it imposed a limit ten seconds later, under which it served 1,800 to 4,000.

**Cause.** A crowd's first probe goes by the mean rate and latency since its writes became late. That mean included the stop.

**Fix.** The mean leaves out a stop of over two seconds, and the writes that have waited through it.

**Test.** `TestAStopIsNoMeasureOfWhatCanBeServed`. Without the fix it shows the wrong latency, but not the low rate. The real case was not run again.

**Cost.** None.
