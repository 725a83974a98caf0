# `?repack` of a long file with a hot spot got 503

**Found by** a tester of the core, on real processes.

**How it showed.** Five bytes in a file of 48 MiB were overwritten 50 times a second. `?repack` got 503 without any fault.

**Cause.** Once a swap has committed, 409 would be untrue. So the refused range was planned again, 16 times, and always with the hot spot in it.

**Fix.** After such a refusal, the plans go around all that was written since the request began (`Window.HotAfter`).

**Tests.** `TestARepackOfALongFileGoesAroundAHotSpot`. The tester's script passes.

**Cost.** Those newer bytes are left to the background. Overwrites that keep hitting new places can still use up the 16 tries.

That was [mended later](forced-repack-gets-503-after-a-delete-or-new-expiry.md).
