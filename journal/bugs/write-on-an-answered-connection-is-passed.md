# A write on an answered connection is passed

**Found by** `TestADeleteWaitsForItsPutInAnotherConnectionsPipeline` in its first form, on starved cores.

**How it showed.** That form failed 1 of 42 runs: a delete went before its put. On a real cluster, a client sent a write on a kept connection, and a second on a new one, which it closed.
The second went first in 22 of 800 tries, and in 399 of 400 if the first lay behind an append.

**Cause.** A kept connection has no place in the line between two requests. A new one has its place as soon as it is accepted.

**Fix.** The line lists each key's kept connections. The first write of a connection, and any that is not awaited, waits until those have declared the bytes that they hold,
and moves their earlier writes before itself (`httpserver/kept.go`). Which came earlier, the kernel tells: each read now returns the time at which its bytes arrived.
Without that, a delete would also yield to a put that was sent after it, and remove an acknowledged file.

Considered: a place in the line for each append, which once [stalled the gateway](../the-stall-of-new-connections.md).

**What the gateway cannot know.** A write that is still on its client's machine has not reached it. And where the kernel merges unread packets, all have the time of the last.

**Cost.** A connection's first write makes a system call for each of up to 32 idle connections of its address and key, or 1,024 if its client has left.
Unless it is an append, it also waits for the earlier writes to its name on those: for two seconds at most while its client stays.

**Tests.** `TestADeleteWaitsForAPutOnAConnectionWhoseAnswersHaveAllLeft`, `TestEveryKindOfWriteWaitsForAnEarlierOneOnAKeptConnection` and `TestAWriteWaitsForOneThatLiesBehindACommit`.
Against too much yielding: `TestAWriteDoesNotWaitForALaterOneOnAKeptConnection`.
