# A clock that had been corrected still counted as wrong

**Found by** the review of 0742b95.

**How it showed.** One meta node's clock was ahead and was corrected, and then another's jumped ahead. At no moment were two clocks wrong,
yet the group's time jumped ahead for good, which expires files early.

**Cause.** A node kept a peer's highest reading for two seconds, because a lower one has usually just been longer on the way. And a new leader
went by what it had last heard of a follower, however long ago.

**Fix.** Envelopes carry the sender's monotonic time too, so a clock that was set back is told from a late message, and counts at once. A reading
that is over two seconds old, or older than another clock's jump, takes the time no further than the group had agreed. It counts in full again once the peer
has been heard, or has left two seconds of messages unanswered, and so is down.

**Tests.** `TestAClockThatWasJustCorrectedNoLongerCounts`, `TestAClockThatWasCorrectedLongAgoNoLongerCounts` and
`TestAClockThatJumpsAsAnotherIsCorrectedDoesNotMoveTheTime`, in `metadata/raftgroup`.

**Cost.** When a majority of the clocks is set ahead, the group follows up to a heartbeat later than before.

**Review.** The change was read and the reproduction rerun. Jumps of the monotonic clock were tried too, and [showed two bugs](suspended-leader-expires-files-early.md).
