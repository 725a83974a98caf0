# `node replace` could not correct a wrong `--host`

**Found by** the review of 0742b95.

**How it showed.** After an interrupted replacement with a mistyped host, every later one ignored its flags and waited for the first run's node, which could not be removed either.

**Cause.** The command reused the member that replaces the old one, without comparing its place.

**Fix.** If `--host` or `--rack` differs and that member has never joined, its identity is revoked and a new one is made. If it has joined, the command is refused and says what to do.

**Tests.** `TestAReplacementTakesACorrectedHost`.

**Cost.** None.
