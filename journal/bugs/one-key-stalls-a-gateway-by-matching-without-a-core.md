# A search's plan matched lines without a core

**Found by** an outside test of the limits.

**How it showed.** Beside one key's 22 searches, another's append took 20 s. It now takes 9 ms, and 6 without them.

**Cause.** Lines that cross chunks, lines of context and the compiling of a pattern ran outside `search_cores`, in up to 700 goroutines.

**Fix.** All three hold a core, also in a helping gateway. The parser cannot be stopped, so a pattern that ignores case has at most 32 wide ranges; 500 took 3.6 s.

**Tests.** `TestNothingIsCompiledOrMatchedWithoutACore` and `TestAPatternThatWouldCompileForSecondsIsRefused`.
