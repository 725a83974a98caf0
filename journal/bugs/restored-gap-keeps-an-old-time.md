# A restored gap keeps an old time

**Found by** an outside check of clients' requests against the guarantees.

**How it showed.** A file ended in a gap at one round of a backup, and was appended to before the next. After a restore, a line that was written into the gap was missing from `?since` and from searches by time.

**Cause.** An export gives a final gap the file's last time. The restore joined the rounds' times as they were, so the gap kept that time, though it now had a next byte, and handed it to the write.

**Fix.** As the rounds are joined, each gap takes the time of the next written byte. That mends stored backups too.

**Test.** `TestAGapThatEndedARoundGetsTheTimeOfTheNextByte`.
