# `--field level!=info` answered that no line matches

**Found by** an outside test of searches.

**How it showed.** `!=`, `>=`, `==`, `=~`, spaces and two fields with a comma between them all gave the exit code 1.

**Cause.** Each was cut at its first `=`, and any name or value was taken.

**Fix.** The gateway and the command refuse those operators by one check. A value can really have a comma or quotes, and a list two values, so the command searches for those, and exits with 2 if it finds nothing.

**Tests.** `TestOtherComparisonsAreRefused` and `grep.txtar`.

**Cost.** A value that begins with `=`, or with `~` and no slash, now takes a pattern.
