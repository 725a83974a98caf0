# A given-up abort dropped a later part

**Found by** [giving up every kind of request at a paused gateway](../fault-runs.md#requests-without-a-body-at-a-paused-gateway).

**How it showed.** An `AbortMultipartUpload` lay in a paused gateway. Its client gave up, and put a part through another gateway, which acknowledged it. After the pause the upload was gone.

**Cause.** Each part has its own record of writes, so that parts do not refuse each other. The upload's record, by which an abort or a completion is judged, did not have them.

**Fix.** From version 10 on, a part counts there too (`noteChange`).

**Cost.** An abort whose client does not wait is dropped if a part that began later has been stored. That upload stays until its time is up.
And after a pause, [a pipelined completion is refused](pipelined-completion-is-refused-for-its-own-parts.md).

**Test.** `TestAnAbandonedEndOfAnUploadDropsNoLaterPart`.
