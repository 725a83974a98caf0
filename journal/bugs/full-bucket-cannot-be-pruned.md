# A backup in a full bucket cannot be pruned

**Found by** trying in S3 what had failed [in a folder](full-place-cannot-be-pruned.md).

**How it showed.** Backups filled a bucket of another Quarry to its quota. `quarry backup prune` then failed with "the bucket has reached its quota", and worked once that was raised. No point was harmed.

**Cause.** A prune must store a base before it may delete anything.

**Fix.** None. The error says how many bytes the prune needs, and the runbook keeps that much of the quota free. Three ways were weighed, and none was built:

- A reserve, as a folder has, frees too little. Quotas in S3 are soft: in that try the bucket stood at 120 % after one pack, and a fast backup overshoots by all that it sends in a second or two.
- To delete packs before the mark would take them from a running backup that still builds on them.
- To leave the mark before the base works in Quarry, as it is empty. But until the base is there, no index is sound, so a following backup would copy everything anew, into the room that was just made.

**Cost.** The operator must raise the quota for one prune.

**Test.** `TestAPruneInAFullBucketSaysHowMuchRoomItNeeds`.
