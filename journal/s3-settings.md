# S3's settings, and its everyday tools

S3's door accepted several settings and kept less than it was given. A public access block got 200, and the bucket could be opened a moment later.
A CORS rule for `GET` let its origin `DELETE`. Lifecycles read back in other words, so OpenTofu waited for three minutes and failed.

## The public access block

| option | |
|---|---|
| refuse it | honest, but nearly every Terraform module for a bucket sets one |
| S3's four meanings | a public prefix is neither an ACL nor a policy, so any mapping is a guess, and a wrong one leaks |
| a block closes the prefixes | a website's usual block, of ACLs only, would take the site down without a word |
| **no bucket has both** | chosen. It is one check of the resulting state, in the root group, so no race between two gateways can break it |

The price is that a public bucket cannot have a block of ACLs only. A restore and `sync --from` never lift a block, as it may be newer than their source. A recovery brings it back, like a closed prefix.

A link under another bucket's public prefix opens nothing, as a file belongs to one bucket. A write's `x-amz-acl: private` under a public prefix is still accepted, as under a public policy in S3.
rclone 1.60 sends it with every upload, so to refuse it would stop those, and to obey it would hide them. `PutObjectAcl` can mean only one thing, and is refused while any name of the file is public.

## CORS rules

At first new origins dropped the rules. So `--cors-origin`, or a program that knew only the origins, let a page that could only read delete too.
Now rules stay until they are replaced. Carrying them over in the gateway would have raced with a `PutBucketCors`, so a change has a flag that drops them.

## Reading back

A rule can be worded in many ways: `Prefix` alone, in a `Filter` or in an `And`, with or without actions on versions. A field for each in `Rule` would have reached every shard, the JSON and the Go client.
So the bucket keeps the document, and only if the rules alone would not bring it back. The rules still decide: a kept rule is shown only while it translates to one that the bucket has.
The first attempt also kept an ID such as `[ttl_seconds=3600]` after its days had been edited. Editing them back would have revived the hour, and an old test caught that.

The location is not stored. Most SDKs send one, so every creation would have used the room for settings, and would have had to reach every shard.

A transition after 0 days is stored as one second. That needs no new field and no gate, and the sweep that makes files cold is no quicker anyway.

With OpenTofu and the AWS provider 6.46, seven lifecycles of eight now settle, as do a block, CORS, ownership, suspended versioning and acceleration. The next plan changes none of them.
The eighth has `and { prefix }`, to which the provider adds sizes of 0. In S3 such a filter spares empty objects, so it is still refused, at once.

## Long copies

S3 sends 200 and white space, and a failure then comes in the body. **That is a trap.** Against a mock, `mc mv` of 2025 took such an `<Error>` for a result, deleted its source, and exited with 0.
Breaking the connection instead would hide the code from every client. So the late error has `<LastModified>never</LastModified>`, which mc cannot parse: it then exits with 1, and keeps the source.
boto3 with a read timeout of 15 s waited 39 s for a checksum of 12 GB, and reported a late failure with its code.

The head goes out after six ticks of two seconds. That outlasts the ten seconds' wait for a stopped shard, and a paused gateway sees only one tick, so both keep their 503.

## The MD5 for s3cmd

Every client without a `User-Agent` was taken for s3cmd, and each of its `HEAD`s read up to 1 GiB. Never reading would make `s3cmd sync` fetch every appended log each time.
Now a presigned request reads nothing, and a large file is read only for a request that is spelt as s3cmd's. That is still a guess, but a wrong one costs only time: a file that is not read gets an MD5 that equals no other.

## mc

`mc mirror --preserve` failed on `metadata=true` in a listing. Once that was ignored, its downloads failed on `x-amz-tagging-directive` in a `GET`. Only the real tool showed the second.
