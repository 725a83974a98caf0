# A gateway that died in `?finish` left the proof held

**Found by** a tester of 36572c7, on real processes. That commit caused it.

**How it showed.** A gateway was killed between the two commits that end a token. Much later another returned while the root group was down, and let the token in, though all nodes that it reached knew better.

**Cause.** Only the finishing gateway made the second commit, and only once.

**Fix.** The root group's leader looks each second for held proofs in the roster that it has published, and releases them (`meta/published.go`). The release names no key, so a recovery does not count it as a change of one.
If the root group goes down before either has made it, [the gateways pass the proofs on](proof-stays-held-in-an-outage.md).

**Test.** `TestProofsAreReleasedThoughTheirGatewayDied`.

**Cost.** None, but that the leader and the gateway may both propose the release. The later does nothing.
