# `quarry rm -f` reported success while its first attempt was pending

**Found by** the review of 0742b95.

**How it showed.** With one of two gateways paused, `quarry rm -f NAME && quarry put LOCAL NAME` lost 4 of 12 files. The repeat of the delete got 404, and the first attempt
removed the new file when its gateway woke.

**Cause.** The error was both `ErrUnknownOutcome` and `ErrNotFound`, and `rm -f` looked only for the second, as most Go programs would. Also, Go's transport repeats a
request without a body by itself when a used connection breaks, and the client never heard of that first attempt.

**Fix.** A refusal that follows an attempt without an answer no longer matches its code (`doubt.qualify`), so no caller can take it for "nothing will happen".
The client counts an attempt's connections, and so knows of the transport's repeats.

**Tests.** `TestForcedRemovalSaysThatAnAttemptMayStillLand`, `TestARefusalAfterSilenceDoesNotPassForARefusal`. Two older tests were [replaced](../replaced-tests.md).

**Cost.** `rm -f` of a missing name exits with 7 if it met a silent gateway first. Programs get the last refusal's code only from `errors.As`.

**Review.** Its tests fail without the fix, and the reproduction passes. Every place in the commands that tests for a code was read; none takes a doubtful refusal for a plain one.
