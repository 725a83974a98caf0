# Steady commits hid a leader that stalled

**Found by** a failed run of `TestALeaderIsJudgedUnderALightLoad`.

**How it showed.** `TestALeaderIsJudgedUnderALightLoad/one_of_eight` failed after unrelated changes. On other seeds it missed its seven seconds in 4 of 130 runs.

**Cause.** A leader was reported only if it was late three times as often as the others were nearly late. Most commits take much the same time, so about one in twenty sound ones
was nearly late. The stuttering leader was late in about one of seven, so chance decided when its reports began.

**Fix.** The same comparison is also made one margin higher: a leader stands out if it is very late three times as often as the others are late. Then none of the 130 runs
failed. Half took under 3.8 s as before, and the longest 5.5 s. The test was not touched.

**Tests.** `TestALeaderThatStallsStandsOutAmongVerySteadyOnes`.

**Cost.** None.
