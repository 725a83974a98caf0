# Over HTTP/1.0, a follow that failed ended as one that succeeded

**Found by** the review of 0742b95.

**How it showed.** The stores died under a follow, and its client got an orderly end of the stream after 7 of 48 MiB.

**Cause.** HTTP/1.0 ends a body of unknown length by closing the connection, and a failure closed it in the same way.

**Fix.** While such an answer is under way, the socket is set to reset on closing, which also covers a gateway that is killed. Only a finished answer undoes that. A failed one
closes below TLS, so that no close_notify is sent. A gateway that stops breaks such a follow too, since it cannot say `shutdown`.

**Tests.** `TestABrokenFollowDoesNotLookWholeInHTTP10`.

**Cost.** Two system calls for each such answer.

**Review.** Its test fails without the fix, and the reproduction passes. With curl, a deletion ends such a follow in order, and a gateway that is stopped or killed resets it.
