# Calls on buckets and keys that take effect once

**The problem.** Such a call did its work in the root group, and then left a receipt in a shard. Between the two, a second
attempt found no receipt. Four scripts on a3e5580 each stalled one attempt, and let another overtake it:

| call | what happened |
|---|---|
| put a bucket | the stalled attempt brought it back after it had been deleted |
| delete a bucket | the second attempt deleted a new bucket of that name |
| set rules | the second attempt put them back over newer ones |
| make a key, with no second attempt at all | the key was revoked before its maker looked at the roster; it took that for a lost race, and **added the revoked key again** |

Reading showed two more. The Go client repeated these calls without an idempotency key. And a `PUT` with too many rules was refused
after it had made the bucket.

**Options.**

- *Claim the key in the shard first.* An attempt that dies holding the claim blocks the others until a timeout, and one that only
  slept through the timeout acts twice all the same.
- *Receipts in the roster.* Atomic, but every node is sent the roster, and writes it to disk, at each change.
- *Receipts in the root group's keys, beside the roster.* Atomic, and nobody else sees them. **Chosen.**

Each call now has one deciding command, which carries the receipt; a bucket and its rules are put by the same one. That removed the
second commit, the checks in the middle of the work, and the compare-and-swap on the rules with its loop. A deletion that meets an
obstacle asks for its receipt afterwards, as the obstacle may be another attempt's success. Only the attempt that really deleted the
bucket aborts the uploads that it listed, for a late one has listed those of the next bucket.

A shard that [cannot tell the time](telling-the-time.md) refuses changes. The root group must still revoke keys, so it dates such
receipts later.

The tests stall an attempt after each of its exchanges with the root group in turn (`files/buckets_test.go`), and the simulation repeats such calls under faults.
`TestRulesForABucketThatIsDeletedMeanwhile…` used to demand a 404 for rules that had been set just before the deletion. That is now the success that it was.
