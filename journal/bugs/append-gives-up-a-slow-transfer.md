# `quarry append` did not repeat a slow transfer

**Found by** a review of the clients.

**How it showed.** A transfer that failed 20 s after a signal was not tried again, and its lines were named as not stored.

**Cause.** A `Shipper` counted the time of its first attempt as time of failing, so `--retry-for` was used up at the first failure.

**Fix.** It counts from the first failure, as the client's other repeats do.

**Cost.** At a gateway that hangs, the command may end one attempt later.

**Tests.** `TestAppendRepeatsATransferThatFailsOnlyAfterItsLimitOnOutages`.
