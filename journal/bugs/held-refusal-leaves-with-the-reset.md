# Under TLS, a refusal that was held back left together with a reset

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** It was found by reading. The refusal of a PUT in chunks whose body was malformed stayed held while the connection lingered. It was sent just before the close, whose reset can destroy it.

**Cause.** Closing the sending half of a TLS connection does not reach the socket that holds answers.

**Fix.** What is held is sent before the lingering (`session.linger`).

**Tests.** `TestAHeldRefusalLeavesBeforeTheLingering`.

**Cost.** None.
