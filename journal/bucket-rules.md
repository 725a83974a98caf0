# Where a bucket's rules are applied

**The problem.** A rule gives new files a TTL, and makes files cold after a time without a write. Appends must not pay for it,
nothing may scan all files, and a file's shard need not be that of any of its names.

**Not built: gateways stamp each write** with what their roster says. It needs no new command. But a gateway's roster is up
to a second old, so a file made just after the rule would be permanent, and one made just after the walk over existing files
would never cool. Every append would also look its rule up and carry it, as any of them may create a file. This was
rejected by argument, and not measured.

**Built: each shard has the rules in its log.** The `PUT` answers once all have them. An append to a file that exists runs no
code of the rules. A check that finds a later write only schedules the next, as for a sliding expiry: at most one commit's
share for each file and period.

- A changed rule walks the names under its prefix, and tells each file's shard. That shard may not have the rule yet, so the
  notice carries the revision, and waits for it. The same notice follows a link or a rename into the prefix.
- A change names the revision that it replaces, or a late repeat of it could undo the next.
- Cooling covers files that exist, as it loses nothing. A TTL does not: a mistyped rule would delete an archive at once. S3's
  lifecycle rules differ in that. A longer TTL has since [come to cover them](files-follow-rules.md).

## A new bucket inherited a deleted one's TTL

Found by reading. A deletion tells the shards of the lost rules only after the root group has committed it. If its gateway stalled
there, and the bucket was made again, a file written in the next moment got the old TTL, and would have gone although no rule said so
(`TestANewBucketDoesNotInheritTheRulesOfADeletedOne`, which failed). Announcing the rules with each new bucket would not cover a
writer that is faster than that answer. So a write now names the revision of the rules that its gateway knows, and a shard that is behind
makes no file until it has been handed them.
