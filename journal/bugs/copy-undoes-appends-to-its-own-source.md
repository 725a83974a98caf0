# An S3 copy erased appends to its own source

**Found by** a tester of the clients, on real processes.

**How it showed.** During a copy, a link gave the source's file the destination's name, and an append was acknowledged. The copy then put the old bytes into that very file.

**Cause.** Whether the destination is the source was asked only before the bytes were copied.

**Fix.** The shard checks it with the commit (`Conditions.other_than`), and the copy gets 409. The fix overlooked [copies in parts](multipart-copy-undoes-appends-after-a-rename.md).

**Tests.** `TestACopyUndoesNoAppendToItsSource`. The tester's script passes.

**Cost.** A field in a command, under protocol 6.
