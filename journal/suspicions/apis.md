# Suspicions about the APIs and ingest

Outside tests of 2bcc5d75 had seen these once, or only read them.

| suspicion | outcome |
|---|---|
| A preflight passes for S3's `PUT ?lifecycle` | [Fixed](../bugs/s3-preflight-lets-an-origin-run-a-bucket.md) |
| `max-keys=0` passes a key's prefix | [Fixed](../bugs/empty-page-skips-the-prefix-check.md) |
| A share ignores its body, and a truncation a digest | [Fixed](../bugs/share-ignores-its-body.md) |
| An S3 copy ignores `Content-MD5` and `Repr-Digest` | True, and left. They describe the request's body, and a copy with a body is refused |
| The bulk API's items lack `_index` | [Fixed](../bugs/bulk-items-lack-their-index.md) |
| Many alternatives before a long literal cost much CPU | [Fixed](../bugs/alternatives-multiply-a-long-literal.md). It took 0.1 s, not seconds |
| A presigned put stores the framing of `aws-chunked` | Fixed: `TestAPresignedPutNeverStoresTheFramingOfChunks` |
| Control characters in presigned metadata reach headers | [Fixed](../bugs/presigned-metadata-cannot-be-restored.md) |
| A gateway of 1 GiB refuses a large ingest for ever; Loki's metadata is dropped; equal batches with whole seconds count as one | Each was real, and is fixed with the other faults of ingest in the changelog |
| boto3's Version 2 URLs with `?tagging` are refused | The signer is at fault. Its debug log shows that it signs `/default/a?tagging?tagging` |
| One wrong attribute of an OTLP resource fails the whole request | True, and no loss in silence: the answer is 400 and names the value |
| A duration in a field `time` files a record under 1977 | True by reading, and left. The record is stored, and the documents give the order of the fields. No size tells nanoseconds of duration from seconds since 1970 |
| A panic in the goroutine of a stream or a copy ends the gateway | Did not show. For 90 s, about 300 streams and 8,800 copies, many of them cut, malformed or out of range, met deletes, truncations, renames and paused nodes on real processes. The gateway logged no panic. By reading, one in any goroutine but a connection's would end it, as a kill does |
| Files that people write for the APIs are misread | Did not show in 213 variants of a bucket's rules, a lifecycle, a new key, `cluster.json`, `clients.json`, a token and a plan. Each was read as meant, or refused with its cause. An empty file of rules is a `PUT` without a body, and changes no rule |
| A coarse clock with fine digits, plus nanoseconds that are counted up, makes equal batches look like retries | [Fixed](../bugs/counted-nanoseconds-pass-for-a-retry.md) |
| A request for a public prefix that lay in a paused gateway lands after `PutPublicAccessBlock` | Seen once. That call stores nothing, so it is no later write that the request could undo |
| An S3 invocation id that is reused with another destination or verb is carried out | Seen once, and left: a repeat is promised only for the same request |
| A search finds nothing in UTF-32, or in UTF-16 without a byte order mark | Seen once, and left: such a file is searched as binary, as by grep |
| rclone cannot list a folder with a control character in a name | Seen, with `provider=Other`. It asks for no encoding, and gets the documented 400 |
