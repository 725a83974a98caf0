# A group could not elect a leader just after a promotion

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** A leader of three promoted a fourth member, and died. The new voter had the longest log, but had not heard that its promotion had committed. The group stayed without a leader.

**Cause.** It took itself for a learner and did not campaign. The other two needed its vote, which it refused to their shorter logs.

**Fix.** A request for a pre-vote names the last entry that the candidate has applied. A learner without a leader that has the same entry takes it as committed, and so learns of its promotion.

**Tests.** `TestAGroupElectsThoughItsNewestVoterTakesItselfForALearner`.

**Cost.** A new field in the protocol.

**Review.** Reading found it safe. An entry with the index and term of one that the candidate has applied is committed, and so is all before it. The made-up heartbeat has the learner's own term,
changes no vote, and its answer confirms no read.
