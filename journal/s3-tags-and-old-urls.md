# S3's tags, and URLs of Signature Version 2

The default presigned URLs of boto3, awscli 1 and s3cmd got 501, as did every upload with tags.
The options below were weighed on paper, and only the chosen ones were built.

## Where tags lie

| option | against it |
|---|---|
| One more kept header, set as a copy onto itself does | Needs no new version. But it reads and writes back all headers, so it either undoes a change in between or keeps failing on a busy log. That verb also sets the tier, and restarts the wait for a rule's transition |
| A record apart from the file's | Appends would not rewrite it. But a put, a delete, an expiry, a completion, the trash and backups would each have to know of it |
| **A field of the attributes, with a verb of its own** | Needs version 9. Each append to a tagged file rewrites its tags, as it does its metadata |

The trash, the feed of changes and a backup's stamp take the attributes whole, so they needed no change. A swap writes back no
attribute, so tags are no input of its digest. A file without tags stores no byte more.

A change of tags counts as one of the attributes for late requests: a put that its client has given up does not undo it.

Setting and removing no tags succeeded before version 9, and must go on doing so. Until the upgrade is finished they only look the
object up. From then on they always commit, so that a retried removal finds its receipt and spares later tags.

**A trap.** s3cmd sends every header of a source back in a copy. The new `x-amz-tagging-count` would so have made `s3cmd modify` fail
on tagged objects. Its copies in parts do the same with `x-amz-expiration`, which only plain copies took. Both now take both.

## How much of Version 2

It signs the method, the path, the type, the MD5, the `x-amz-` headers and a fixed list of parameters. That list lacks `prefix` and
`encryption`. So whoever holds a URL for a listing can list the whole bucket, and one for `DELETE ?encryption` deletes an empty bucket.
Quarry therefore takes it only for objects, and counts every parameter that it heeds there as signed. What cannot be mended is that
a holder may remove a parameter that the signer did not know, such as `attributes`. Such a URL fails as it is, so nobody comes to rely on one.

boto3 moves signed headers into the query, where a value can have a line break. One header could then swallow the next and leave
the signed text as it is, which would turn an append into a put. Such values are refused.

Version 2 in a header stays at 501, as none of these clients sends it by default.

## What was tried

boto3 1.43, awscli 1.45 and 2.9, s3cmd 2.3 and rclone 1.60 each presigned a read and copied a tagged object. boto3 also presigned puts and a
multipart upload, emptied a bucket of 1,111 objects by their versions, and sent Terraform's lifecycle header. Terraform itself was not run.

Medians of 200 calls from boto3, with the client and nine nodes on two cores of a busy machine, so only their order of size counts:

| object | `HeadObject` | `GetObjectAttributes` | `GetObjectTagging` | `PutObjectTagging` |
|---|---|---|---|---|
| 4 B | 5.5 ms | 5.6 ms | 4.9 ms | 7.0 ms |
| 20 MB | 5.8 ms | 6.6 ms | 5.2 ms | 12.2 ms |
