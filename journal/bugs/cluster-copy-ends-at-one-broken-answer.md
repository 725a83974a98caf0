# A copy of a cluster ended when one export broke off

**Found by** an outside test of the command line, on real processes.

**How it showed.** `sync --from` exited with 6, though another gateway served.

**Cause.** `Client.Export` repeats no answer that has begun, and only some callers asked again.

**Fix.** `Client.ExportAll` asks for the rest, and the others use it.

**Tests.** `TestAnExportThatBreaksOffAnywhereIsFinished`.

**Cost.** None without a fault. A file whose bytes broke off is compared from its start.
