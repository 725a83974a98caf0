# A gateway that woke carried out an operator's old commands again

**Found by** the review of 0742b95.

**How it showed.** `repack pause`, `node drain` and `node replicas 3` timed out at a paused gateway and succeeded at another. The operator took them back.
The gateway woke, and all three were in force again.

**Cause.** The client repeated them without an idempotency key, the gateway took none, and nothing looked at their age or their sender.

**Fix.** They now follow the rules for files.

- The client sends a key with changes of nodes and replicas, rotations, pausing and resuming. The receipt is made from it, also when there is nothing to change.
  A repeated `?begin` of a rotation gets the same version.
- The root group refuses a command whose [term](frozen-gateway-replays-old-writes.md) is over. It remembers for each subject (a node, a bucket with its rules,
  the replicas, a key of `cluster.json`) when the last request began, and [drops](short-pause-undoes-rclones-writes.md) an older one whose sender has left. Each shard does so for the pause.
- `?accept-loss` is needed when no group runs, so none can judge it. The gateway refuses it if it is old or abandoned, after it has seen the loss. It then names the start
  of each meta node that reported that loss, and a later start refuses it.

**Tests.** `TestALateCommandUndoesNoLaterOne`, `TestALossIsAcceptedOnlyByTheStartThatReportedIt`, `TestAPausedGatewayDropsOnlyWhatALaterRequestHasSuperseded`.

**Cost.** A command that changes nothing needs a commit. One that has waited for over 115 s gets 503. The protocol has new fields, and the root group a new kind of record.

**Without a time.** The root group's commands are dated by the shards' clocks. A gateway that had heard no shard checked age and sender itself, so a freeze after that check still let an old command through.
Now each command must also name the log index of the last one about its subject, or of the last that was forgotten. It learns that from a refusal, and uses it only if its sender is still there or it is the
later of the two ([how](set-back-clocks-admit-late-requests.md)). That needs no clock, and may cost a second commit (`TestAGatewayThatHasHeardNoShardUndoesNothingAfterItsOwnCheck`).

**Review.** The reproduction passes. An abandoned change of a bucket's rules, and an abandoned deletion, are dropped also after a later call that succeeded
without changing anything. Nothing was found.
