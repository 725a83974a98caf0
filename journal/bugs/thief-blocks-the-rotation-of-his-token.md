# The thief of an admin token can keep its rotation from ever finishing

**Found by** a tester of the runbooks, on real processes.

**How it showed.** The thief began a rotation of `admin_token` every 10 ms. `quarry key rotate`, run beside `authority.json`, failed 20 times of 20.
The stolen token stayed valid, and the one in `cluster.json` had ended.

**Cause.** Only the newest version can be kept, whoever began it, and a ninth version ends another. The operator's two steps are some tenths of a second apart.

**Fix.** The id of a version that the authority begins shows that. Once `admin_token` has such a version, its older ones cannot begin a rotation of any key.
So the authority's stays the newest, and nothing ends it. The command begins `admin_token` first, so that one run is enough for all three keys.

An operator without the authority has only the token that the thief has, and no gateway can tell them apart. The runbook now says to use `authority.json`.

**Test.** `TestAnOldAdminTokenCannotHoldUpTheAuthoritysRotation`.

**Cost.** After `--keep-old` or an interrupted rotation beside `authority.json`, the next rotation needs the authority or the new `admin_token`.
