# A write on an answered connection is passed

**Found by** `TestADeleteWaitsForItsPutInAnotherConnectionsPipeline` in its first form, on starved cores.

**How it showed.** That form failed 1 of 42 runs: a delete went before its put. Of 14 more failures that were traced, all had the put on a connection that had been sent an answer.
In 13 the connection had been idle, and the put had not been declared when the delete looked. In one the put reached the gateway 19 ms after the delete.

**Cause.** A kept connection has no place in the line between two requests. Its client looks like one that waits, whose writes on two connections are concurrent.

**Open.** A fix was not built. Each unawaited write would have to ask the kernel about every idle connection of its address, or each append would have to take the line's mutex, which [stalled the gateway](../the-stall-of-new-connections.md).
Neither would help the put that is still on its client's machine.

**Tests.** `TestADeleteWaitsForAPutOnAConnectionWhoseAnswersHaveAllLeft` fails each time, and is marked. The test that found it keeps its later form.
