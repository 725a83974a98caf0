# `echo line >>log` succeeded in a full bucket

**Found by** a search of other systems' public reports.

**How it showed.** bash exited with 0, and nothing was stored.

**Cause.** `write` returned before the cluster had answered. Only `close` failed, whose result a shell ignores.

**Fix.** A descriptor's first write, if it is under 512 KiB and known to be whole, waits for the answer and returns `ENOSPC`, `EDQUOT` or `EACCES`. It waits two seconds at most, so that a logger is not held up by an outage.

**Cost.** One more request for a file that is written in several short calls. A slower refusal still reaches only `close`.

**Tests.** `TestAShellHearsThatItsLineWasRefused`.
