# A pause of 30 to 45 s broke a read, if it fell into the check of its key

**Found by** a tester of a2d46af, on real processes.

**How it showed.** A read with a key from `quarry key create` waited for the root group, as the gateway's trust had lapsed. The gateway was paused for 32 s, and then broke the answer off, with the root group up.

**Cause.** A call gives up 30 s after it began. The pause had used that up, and no attempt followed it.

**Fix.** A question that fails after more than 15 s is asked once more (`keyring/trust.go`). A root group that is down fails it sooner.

**Test.** `TestAPauseInTheCheckOfAKeyDoesNotFailIt`.

**Cost.** If a leader says for so long that it is still working, and never answers, the check waits twice as long before it fails.
