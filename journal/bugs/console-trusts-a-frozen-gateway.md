# The console said "Healthy" while its gateway was frozen

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** It kept the last status for the 30 s that a request may take.

**Cause.** Only a failed request changed what it showed.

**Fix.** A status that is five seconds overdue shows as "The gateway does not answer". The request goes on.

**Tests.** `TestTheConsoleSaysSoonThatItsGatewayIsFrozen`.

**Cost.** None.
