# `quarry append --split` called a line "not stored" that was in the file

**Found by** a tester of the clients, on real processes.

**How it showed.** An append lay in a paused gateway, and a second signal ended the run. Its line was reported as not stored, and landed later. Whoever fed it in again had it twice.

**Cause.** Lines are reported in runs with the same error. An error in doubt wraps the plain one, so its line joined the run before it.

**Fix.** A run also has the same doubt (`sameFate`).

**Tests.** `TestALineInDoubtIsNotReportedWithOneThatWasNeverSent`. The tester's script passes.

**Cost.** None.
