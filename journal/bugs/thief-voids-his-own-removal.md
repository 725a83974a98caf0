# A made-up record hid a removed gateway from a rotation's second question

**Found by** a tester of [the fix before](one-late-answer-lets-the-thief-back.md), on real processes.

**How it showed.** The thief gave his own id to a made-up node in his first answer, and got the new tokens.

**Cause.** The authority in memory then took him for void, and a void gateway is not listed as removed.

**Fix.** Each question starts from the file.

**Tests.** `TestARotationAsksAgainBeforeItWritesNewTokens`.

**Cost.** None.
