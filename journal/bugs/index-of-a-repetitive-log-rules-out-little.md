# The index of a repetitive log ruled out little

**Found by** an outside test of searches.

**How it showed.** An absent order number read 60 % of a log, and an absent id 45 %. They now read 0.7 % and nothing. A log of heartbeats got no index.

**Cause.** The index had a quarter of the compressed size, and such a log compresses far better than its words do.

**Fix.** It may also take 1/32 of the text, and at least 2 KiB. It drops the lines at its edges before it gives up its times.

**Tests.** `TestARepetitiveLogGetsAnIndexThatRulesOut`.

**Cost.** Such a log's index can be larger than a quarter of its stored size.
