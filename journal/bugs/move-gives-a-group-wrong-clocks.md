# Replacing a replica could give a group a majority of wrong clocks

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** A group with one fast clock lost another replica, which was replaced on a node whose clock was fast too. The group's time jumped ahead by an hour.

**Cause.** Moves took no notice of clocks.

**Fix.** A leader changes no voter while most of the planned members' clocks are over two seconds from the group's time. The status says so, and the move goes on once a clock is set.

**Tests.** `TestAMoveWaitsRatherThanGiveAGroupAMajorityOfWrongClocks`.

**Cost.** Such a group lacks a replica until then, even if another node with a right clock could take it. A group's report has a new field.

**Review.** Reading found no wait that outlasts the setting of the clocks. New members are still added as learners, so the leader goes on hearing theirs.
