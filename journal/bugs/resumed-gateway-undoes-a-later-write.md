# After a pause of its virtual machine, a gateway's given-up writes undid later ones

**Found by** an outside test of gateways' clocks.

**How it showed.** 88 of 160 acknowledged writes were undone in four pauses of ten seconds.

**Cause.** The clients' hang-ups were lost in the pause, and a stall was measured by a clock that had stood still. So the requests seemed to be wanted.

**Fix.** The time that the shards' clocks show beyond the gateway's own counts as a stall (`Client.missedSince`). The refusal itself brings that time.

**Tests.** `TestARequestFromBeforeASuspensionUndoesNoLaterWrite`.

**Cost.** If the shards' clocks jump ahead, a superseded request under way gets 503.
