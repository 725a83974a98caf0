# An append of a batch could be too late while the next one landed

**Found by** a tester, by reading.

**How it showed.** In the simulation a batch reached its shard at the end of its 115 s. Its first append got 503 and its second landed, so `AppendAll` would have repeated the first behind the second.

**Cause.** Each append read the request's age for itself, and each reading errs by as long as it takes.

**Fix.** The appends of a batch that have keys share one term, and so do those without.

**Tests.** `TestNoAppendOfABatchIsTooLateBeforeOneThatIsNot`.

**Cost.** None.
