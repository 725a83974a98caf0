# With few file descriptors, a long page of a listing always got 429

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** With 1,024 descriptors, a page of 10,000 long names weighed more than the whole limit on requests.

**Cause.** That limit bounds both memory and descriptors, and shrinks with the latter.

**Fix.** A request is charged at most half of the limit for its answer.

**Tests.** `TestAnAnswerThatOutweighsASmallLimitIsServedAlone`.

**Cost.** None: with the usual descriptors no answer is that long.
