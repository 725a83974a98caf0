# `grep -v` hid errors that have a stack trace

**Found by** an outside test of searches.

**How it showed.** `-v '^\s*$'` dropped each JSON line whose trace had an empty line.

**Cause.** A line matches by any line of its decoded strings, and inversion was the complement of that.

**Fix.** Inversion drops a line only if it matches as stored, or if every line of its message and of its other strings with several lines does. So it keeps what grep would print some of, from the application's own file.

**Tests.** `TestInversionKeepsALineOfWhichTheApplicationWroteSomethingElse`, and the model of `TestASearchFindsWhatWasLoggedWhileLogsAreRotated`.

**Cost.** A line can be selected both with and without `-v`. Without `-v`, an application's own line with a time and a `message` still matches by that message, as no byte tells it from rsyslog's.
