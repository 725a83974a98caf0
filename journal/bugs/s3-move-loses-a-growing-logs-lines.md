# An S3 move deleted lines that it had not copied

- **Found by** an outside test of S3's tools.
- **It showed:** `rclone move` and `aws s3 mv` 2.9 downloaded a log, a line was appended, and both deleted the log and exited with 0.
- **Cause:** Only a read under an earlier ETag armed the guard, and these tools name none.
- **Fix:** Each download or copy by a key that may delete is recorded with the name, for an hour: [the design](../guarded-moves.md#tools-that-name-no-etag). It needs version 12.
- **Test:** `TestADeletionIsRefusedWhileADownloadLacksAppends` has a model, and `TestAMoveWithoutAnETagCannotDeleteLinesThatItLacks` runs on two gateways.
- **Cost:** One commit for such a key's first read of an object in half an hour. The read waits for it only if the object has ever grown.
