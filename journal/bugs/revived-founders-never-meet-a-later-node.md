# Two revived founders never met a meta node that had joined later

**Found by** typing the steps of `docs/recovery.md` on a cluster from `quarry init`.

**How it showed.** One of three meta nodes had been replaced. The other two were lost, and revived on new hosts. No group started, even after a restart of all nodes, and the status blamed the network.

**Cause.** A new identity has only the founding roster, so its node needs a later one before it can vote for the survivor, and a poll must pass first. In that poll the revived nodes told of revivals
that the survivor's later roster lacked. That is the sign of a node that has missed a recovery, so they were outvoted, and one voice is too few.

**Fix.** A node without a roster passes on no revival, as it already passed on no removal. It still refuses the ended certificates itself.

**Tests.** `TestRevivedNodesCountInAPollBeforeTheirFirstRoster`. With the fix, a copy of the stuck cluster's folders was healthy within four seconds, and had lost nothing.
The same steps on new clusters stayed stuck twice of two without the fix, and healed three times of three with it.
`TestTwoRevivedFoundersFindAMetaNodeThatJoinedLater` takes them on real processes. It first lets all polls lapse, as stores vouch for the survivor for eight seconds.
Without the fix it failed six times of six, half of them with two stores replaced. Without that wait it passed three times of four.

**Cost.** Until it has a roster, a revived node warns nobody of its predecessor's certificate.
