# Keys

The job: keys for both doors, scoped to buckets and a right, revoked within seconds, at no cost to an append.

## Where the secrets are

SigV4 needs the secret itself, so a hash in the roster would not do. But the roster goes to every store, and lies in each
meta node's log. So no secret is stored: it is an HMAC of the key's id under the admin token, which only gateways have.
A gateway works it out once a key. `BenchmarkJudgeAnAppend` (find, allow, check again before the commit) takes 174 ns and
no allocation, on a busy machine. The price: a new admin token ends all keys, and the keys of `cluster.json` cannot be
revoked by a command.

## A gateway that cannot reach the root

Trusting the last roster for ever keeps the root off the path, but then a revocation has no bound. Asking for each request
puts the root on the path. Between them: a gateway that keys are using makes a linearizable read once a second, in the
background, and trusts it for 10 s from when it asked. That outlasts several elections. Heartbeats would have been free,
but a deposed leader answers those. An unknown id also makes the gateway ask, so that a new key works at once; such reads
are shared and 50 ms apart, or strangers could load the root.

Checking at the door alone leaves three holes: a follow, a slow read, and a body kept open, with which a revoked admin
key could have made its successor. Each checks again as it goes.

## Links

Needing the right to write in both buckets is not enough: once a link exists, any writer of the second bucket can truncate
the first one's file. Considered on paper:

- Scoped keys may not touch a file with names in several buckets. Then one link locks out the file's own producers.
- The file belongs to the bucket of its oldest name. Link it to another bucket, link it again at home, delete the first
  name: it now belongs to the other bucket.
- Chosen: a link is marked as a guest when it is made, and the shard checks the mark in the same step as the change or look.

A follow stays with its file through renames, and would have carried a reader into another bucket. It now names its bucket.

## Append-only

The append that creates a file may set its expiry, and so destroy what others append later: that needs `write`. And
idempotency keys were shared by all senders, so one could use another's up beforehand, which then got 200 or 409 for an
append that never happened. The key's id is now part of the hash.
