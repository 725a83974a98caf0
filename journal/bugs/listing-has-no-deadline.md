# A listing could run for minutes

**Found by** the review of 0742b95, which expected it at a large size and listed it as [a suspicion](../suspicions.md).

**How it showed.** An independent review read that a page must look up, one after another, each name whose renamed file has expired and is not yet swept. It kept its share of the gateway's listings meanwhile, also after its client had left.

**Cause.** Each query had a time limit, and the page had none.

**Fix.** A page has a minute, and then gets 503.

**Tests.** `TestAListingOfManySlowStepsEnds`.

**Cost.** A page that would have come after more than a minute now fails. Behind very many expired files, it does so until the sweep has removed enough of them.
