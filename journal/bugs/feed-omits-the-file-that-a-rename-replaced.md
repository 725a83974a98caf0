# The feed left out a file that an answered rename had replaced

**Found by** an outside test of the order of requests.

**How it showed.** A gateway died in a rename, whose repeat got 200. For two seconds the feed of changes lacked the replaced file.

**Cause.** A rename commits at its decision, but the replaced file goes at the thaw. A repeat was answered from the receipt, and a failure of the last steps was ignored.

**Fix.** A link, rename or completion that has not finished its own transaction looks its destination up, and finishes what locks it. If that fails, it answers 503.

**Tests.** `TestARepeatedRenameEndsWhatItsFirstAttemptHasLeft`.

**Cost.** One lookup for a repeat. A rename whose destination's shard stops after the decision gets 503 in place of 200.
