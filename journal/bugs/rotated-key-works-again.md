# A gateway that was cut off from the root group accepted an ended token

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/guarantees.md had it as a limit. Who saw it first is not recorded.

**How it showed.** The network split, and `quarry key rotate` said that the old secrets had ended. On the far side the old token went on deleting files.

**Cause.** The keys of `cluster.json` must work while the root group is down, so a gateway goes by its roster however old that is. The command only named the gateways that had not answered, and only those in its file.

**Fix.** The command fails until every gateway in the roster has confirmed, or is removed. Ending a version also puts a proof into the roster, which all nodes get: an HMAC of the old secret under the key seed, so that no store can forge one.
A gateway without the root group asks 16 nodes a second for their proofs, and ends those versions. A gateway that has not joined yet, and for which no rotation has waited, lets no key of `cluster.json` in on its identity's word alone.

**Tests.** `TestARotatedKeyEndsOnAGatewayThatIsCutOff` ([replaced](../replaced-tests.md)), `TestARotationNamesTheGatewayThatIsCutOffUntilItIsBack`, `TestAGatewayHearsOfARotationFromAStore`, `TestOnlyAGatewaysProofEndsAVersion`,
`TestAGatewayThatHasNotJoinedLetsNoFoundingTokenIn`.

**Cost.** A rotation cannot be completed while a gateway is down. One call and three fields in the protocol, and `POST /v1/rotations?confirm`.

**What remains.** A gateway that reaches no node that knows goes on accepting the old key, and one that restarts does so until it has asked again. The command has not succeeded then, unless that gateway was removed.

**Review.** An independent review ran the test of the cut-off gateway some 80 times, mostly on starved cores. It failed only in runs whose nodes were paused when the shell that had started it in the
background exited, three times in whole batches. The paused gateway never ran again. The test now says if a paused node has ended.
