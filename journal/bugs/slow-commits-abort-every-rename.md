# Slow commits had every rename aborted

**Found by** the review of 0742b95.

**How it showed.** When a commit took about a second, renames, links and completions of uploads started again and again, and
got 503 after 25 s.

**Cause.** A transaction counted as stalled after 2 s. That was meant for a request that it blocks, but the reclaimer went by
it too.

**Fix.** The reclaimer aborts a transaction only after a minute. A request that is blocked may still do so after 2 s, but the
next attempt asks for twice the time that the last one took, up to 10 s.

**Tests.** `TestARenameOutlastsSlowCommits` and `TestASlowRenameOutlastsTheReadersOfItsName` in `gateway/files`.

**Cost.** If a gateway dies in such a second attempt, its names are blocked for up to 10 s. One field in a command and in a
record (protocol 3, data format 7).

**Review.** An independent review read the change and found no wrong answer: an abort is still decided in the transaction's own
log. One more cost: the locks of a dead gateway that are in nobody's way now stay for a minute, so a shard that stops within
that minute blocks their names.
