# Under TLS, a refusal that was held back left together with a reset

**How it showed.** It was found by reading. The refusal of a PUT in chunks whose body was malformed stayed held while the connection lingered. It was sent just before the close, whose reset can destroy it.

**Cause.** Closing the sending half of a TLS connection does not reach the socket that holds answers.

**Fix.** What is held is sent before the lingering (`session.linger`).

**Tests.** `TestAHeldRefusalLeavesBeforeTheLingering`.

**Cost.** None.
