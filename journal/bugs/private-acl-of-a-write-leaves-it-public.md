# A write with a private ACL succeeded under a public prefix

- **Found by** an outside test of S3.
- **It showed:** `aws s3 cp --acl private` exited with 0, and anyone could read the file.
- **Cause:** Only `?acl` asked whether a name is public.
- **Fix:** A put, a copy, an append and a new upload ask too, for `private`, `bucket-owner-read` and grants, and also for the file's other names. So does the HTTP API. The root group is asked, as a gateway's copy lacked a prefix that had just been opened. `bucket-owner-full-control` stays accepted, as clients send it to buckets without ACLs.
- **Test:** `TestAWriteWithAPrivateACLIsRefusedWhereAnyoneCouldReadIt`.
- **Cost:** rclone 1.60 needs `--s3-acl` under a public prefix. Such a write asks the root group, and in a cluster with any public prefix takes one more lookup.
