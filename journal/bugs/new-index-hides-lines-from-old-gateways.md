# A new repacker's index hid lines from the last release's gateways

**Found by** an outside test of the upgrade, before any release had it.

**How it showed.** With only the repacker upgraded, `--by event` found none of 120,000 lines after their repack.

**Cause.** The first fix of the times gated only the edition's number. Old gateways believed the new times, and dated the lines otherwise.

**Fix.** Until the finish, a repack builds the first edition, byte for byte. A restore needs that too, to check an old chunk's lost bytes.

**Tests.** `TestNoEditionRulesOutWhatALineIsNowReadAs` compares with indexes that c42108a5 has built.
