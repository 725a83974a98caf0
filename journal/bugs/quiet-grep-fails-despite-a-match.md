# `grep -q` exited with 2 despite a match

**Found by** an outside test of logs and the Go client.

**How it showed.** An earlier file could not be decoded.

**Cause.** Trouble with any file went before the matches.

**Fix.** With `-q` a match gives 0, as in grep.

**Tests.** `grep.txtar`.
