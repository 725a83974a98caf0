# One key's long conditions made other keys' writes fail

**Found by** the review of 0742b95.

**How it showed.** An independent review sent DeleteObjects with an `ETag` of 4 MB of commas. A third of another key's appends got
429.

**Cause.** Each comma became a tag, so a deletion was a command of 16 MB. A gateway's queue for a shard holds 4 MiB for all keys,
but `changes`, which shares the shard between keys, counted a deletion as 1 whatever its length.

**Fix.** Commands are bounded, and count by their length:

- A write's conditions have at most 8 KiB, on both APIs, and an `ETag` in a batch delete 512 bytes.
- In `changes`, each KiB of a command's names, conditions and headers counts as one more deletion. So what the limit lets in
  cannot fill the queue. The commands that remember a gateway's choice for a retry count there too.
- A batch of appends can have 4 MiB of headers. In the queue it counts for at most half of the room, as it does in `small_writes`.

**Tests.** `TestLongConditionsOfOneKeyFailNoOthersWrites` and `TestLongConditionsReachNoShard` in test/attacks;
`TestOneKeysLongCommandsLeaveRoomInAShardsQueue` and
`TestOneLongBatchLeavesRoomInAShardsQueue`.

**Cost.** A write with more than about 200 ETags gets 400. A key may have fewer changes under way in a shard if they are long: 350
deletions of the longest names, where it was 700.

**Review.** The reproduction passes. A reading of the fix found nothing to mend.
