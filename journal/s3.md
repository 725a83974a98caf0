# The S3 door: what had to go beneath it

The door was to have no rules of its own, and a native append was not to get dearer. Four things needed a design.
Options without a number were weighed on paper and not built.

## Multipart uploads

Completion must be atomic, any gateway must be able to go on, and abandoned parts must go.

| option | against it |
|---|---|
| Parts as files in their own shards, copied at completion | writes every byte twice, and completion takes as long as the upload |
| Parts as files in one shard, spliced at completion | an abort is up to 10,000 deletes, and a part can land after it |
| **One hidden file, to which parts are appended** | completion must reorder extents |

With the last, abort is a delete, abandonment is an expiry, a late part meets "not found", and holds, repair, fsck and the
repacker need no special case. The destination may be a file of another shard, so completion is the existing rename, with the
reordering inside its deciding commit. Conditions on the destination are judged while that rename has it frozen.

**A wrong guess.** The first version cut out the parts that were not chosen, and took whatever else lay in the file to be the
chosen ones. Every test with real clients passed. The simulation failed 14 of its first 59 seeds with "no file is left, but a
store still has a slab": a replaced part leaves a hole, the repacker fills a small hole with zeros, and those zeros belonged to
no part, so their hold was never let go. Now everything between the chosen parts is cut out. 200 seeds pass, and leaving that
cut out is a planted bug.

## Deleting a bucket

Gateways write on the word of their own copy of the roster. "List, then remove" would acknowledge a put into a bucket that is
gone. Closing the bucket in every shard needs a record for each, and a gateway that dies halfway leaves it closed.

Instead the root group marks the bucket, and each shard keeps one number: the oldest roster on whose word it binds a name.
A writer that meets the mark takes it off. With the number planted as zero, 5 of the first 8 seeds lose an acknowledged file.
A native append pays a lookup in the roster and two or three bytes in its command; nothing is stored.

## ETags

MD5 cannot be kept up through appends without storing its state and hashing every native append. So the MD5 is part of a label
that only S3's puts set, and the first change of content drops it for the usual opaque ETag. That one has a hyphen, by which
clients know not to take it for an MD5. Both doors show one ETag, so the state machine's conditions needed no change.

## Listing with a delimiter

A shard cannot vouch for a name whose file lives elsewhere, so it cannot report "this folder exists" from a binding alone. It
returns names, and seeks past a group once it has one that is surely live; the gateway resolves the others and folds the groups.
Three folders of 1,000 files cost a shard three keys (`TestListingSeeksPastAGroup`). Every shard has every large folder, so a
page of 1,000 folders still takes many rounds; that was not measured or tuned.

## Retries

An append whose answer is lost would, repeated, get `InvalidWriteOffset`, and its sender could not tell whether it was the one
that won. The AWS SDKs give all attempts at a call one id, which serves as the idempotency key. Without it
`TestSDKCallsTakeEffectOnceWhileNodesDie` fails; with it 16 clients made 741 rounds through six kills with no error.

## What clients found

- awscli hung for 60 s on one file in 1,107. For an empty body net/http skips `100 Continue`, and botocore then misreads the
  connection's next answer. With retries on, this would have passed as slowness. The door now sends it.
- minio-go sends `x-amz-checksum-type` with a plain put. Refusing unknown headers showed that at once, which is the point.
- versitygw's suite, comparing codes only, went from 237 to 271 passes. It rightly found missing: three kinds of checksum, the
  default CRC64NVME, checksums in listings, the bucket's region, an absolute `Location`, a suffix range of an empty object, and
  strict line ends between chunks.

## versitygw's suite, group by group

[versitygw](https://github.com/versity/versitygw) 1.8.0's suite, `versitygw -a KEY -s SECRET test -e ENDPOINT full-flow --parallel`,
**passed 157 of its 687 tests** when it last ran, which was without CORS, tags, attributes, Version 2, the errors' fields and the accepted settings above. It compares the text of each error message, and its extra fields, with its own; Quarry words its own.
With those comparisons taken out of the suite, so that only statuses and codes count, **271 pass**.

| group | tests | pass | by code | why the rest do not |
|---|---|---|---|---|
| signing | 52 | 9 | 43 | any region is accepted; other codes for malformed signatures; one needs versitygw's users |
| bodies in chunks | 26 | 6 | 18 | chunks under 8 KiB are accepted, and a part's missing checksum is computed; other codes for broken framing |
| buckets | 34 | 5 | 9 | ACLs, tags, locks, owners and ARNs; looser names and any location; `default` is always listed |
| objects | 129 | 66 | 82 | most also use tags, locks, redirects, ACLs or owners. The default type is `application/octet-stream`; keys such as `..` and any `If-None-Match` are accepted; a space in a range is forgiven; a copy's failed condition is always 412; no delete by time |
| listings | 39 | 35 | 36 | an empty prefix or marker is echoed, and tokens are opaque |
| multipart | 111 | 35 | 79 | tags, locks, redirects, ACLs and owners again; other codes for bad checksums, and one that cannot be checked is refused; markers are read more loosely; the list of uploads shows no checksums; no abort by time |
| ACLs, policies, users | 117 | 0 | 1 | not supported: Quarry has its keys |
| locks, versions | 61 | 0 | 0 | not supported |
| tags, attributes | 35 | 1 | 3 | not run since they were added; buckets have no tags |
| CORS, websites, forms | 75 | 0 | 0 | not run since CORS was added; the others are not supported |
| routing | 8 | 0 | 0 | they expect an unsigned request to be routed before it is refused, and 400 for a very long header |

On 2c46a21f, the unchanged suite passed 170 of 687, in one run. The comparison by codes alone was not repeated.
