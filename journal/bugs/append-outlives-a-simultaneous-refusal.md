# An append landed after its repeat had got 409

**Found by** an outside check of the record of requests, in 1 of 401 attempts.

**How it showed.** One gateway had an append and its repeat. The repeat was refused, the client ended the cause, and the first attempt then landed.

**Cause.** In its own gateway a refusal stopped only the attempts that were dated before the refused one, so that the gateway could still go on with that one. But two requests can get the same date, and the first may even come second, as over a new connection.

**Fix.** A refusal stops every attempt that had come when it was made, the refused one included. The one refusal after which a gateway goes on, that of a file leaving its trash's reach, is recorded only once it is final.
A stopped attempt still gets the refusal itself while the cause holds, so duplicates that arrive together all get their 404.

**Test.** `TestARepeatStopsAnAttemptThatSeemsNoOlder`.

**Cost.** Of two attempts at a link or a rename that arrive together and meet a taken name, one can get 503 in place of 409. Requests that are not refused do no more work.
