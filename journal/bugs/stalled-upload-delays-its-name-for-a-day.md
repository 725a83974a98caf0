# One stalled upload delayed every later one of its name by a minute

**Found by** a tester of [the fix for quiet pipes](quiet-pipe-fails-put.md), on real processes. That fix made it last for a day, and not for two minutes.

**How it showed.** An upload of ffmpeg's kind hung in mid-body. Each later one to that name from that address was answered after 60 s.

**Cause.** They waited for their turn behind it, also once it had been overtaken and could no longer commit.

**Fix.** An overtaken upload holds up nobody.

**Tests.** `TestNoUploadWaitsForOneThatHasBeenOvertaken`.

**Cost.** None.
