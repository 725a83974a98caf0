# What clients and proxies really send

**Problem.** Both APIs were right for the clients in the tests, and wrong for others in plain use. S3's append header at the HTTP port replaced the log, and `Content-MD5` was ignored there.
S3 had the opposite fault: it refused an empty list of tags, `versionId=null` and a private ACL. A follow was silent behind nginx, and a link to a video did not play.

## Headers

Each API had a list of its own. Now `httpheader.Asks` says for both whether a header changes a request, and an API heeds such a header or refuses.
That takes 0.55 µs for the five headers of an append (`BenchmarkTheHeadersOfAnAppend`).

- To refuse every unknown header would break each proxy and tracer. To list the dangerous ones by name would never be complete. So whole families (`x-amz-`, `x-goog-`, `x-ms-` and so on) count,
  but for the members that proxies add. A missing exception costs a clear 400, where a missing entry would cost a file.
- That was wrong for `x-goog-` and `x-ms-`, which all of those firms' products use. Behind such a proxy every write failed, and the user cannot drop the header. Now only their stores' families count.
- A digest with only unknown algorithms is refused, though RFC 9530 would let it be ignored: its sender believes that the body is protected.
- There is no one right way to sign white space in a header. The Go SDK shortens only runs of spaces, and botocore and minio-go runs of tabs and Unicode's spaces too, so a fix for one
  breaks the other. The gateway tries each form, and only after the first has failed.

## JSON

A repeated name is refused in any body. So was every `null` at first, but most encoders write one for each unset field of a rule. Now it is refused where it could mean "none".
`"buckets": []` still means all, because the contract says so and the list of keys shows such a key in that way.
Our own Go client and one test helper sent `null` for all buckets, which shows how easily an unset variable does.

## Following through a proxy

`X-Accel-Buffering: no` gets the bytes through nginx, but leaves two faults. A proxy ends a silent stream after about a minute, and a follower that then asks by name has lost
a file that was rotated meanwhile. And nginx drops the trailer, so a deletion looked like lost bytes.

| option | |
|---|---|
| Ask for the file's fate after each end | The name no longer leads to it, so this takes a new lookup by id, with its own rules of access |
| Heartbeats in the chunked encoding | nginx 1.22 speaks HTTP/1.0 to the gateway, and proxies frame the body anew |
| Server-sent events | They carry text, so the bytes would need base64 |
| **Frames, asked for with `Accept`** | Chosen. A length line for each write, an empty frame every 5 s, and the reason in the stream |

A plain follow, as with curl, has no room for a heartbeat, so a proxy still ends it when it is idle. `?repack` and `/v1/fsck` are silent too, as their status comes last.

## A proxy's limit on bodies

Through nginx's defaults a fast pipe stopped with 413 at its first request over 1 MiB. Smaller requests for everyone would take four times the round trips (not timed).
So a batch and a pipe's portion are halved after a 413. With `--split`, one file's share is bounded beforehand, because lines are reported in order.

## Media

`Content-Security-Policy: sandbox` gives a tab an origin of its own, from which Chromium's player may not fetch the file. Audio, video and PDF now get `script-src 'none'` instead.
So even a type that is wrongly on that list runs no script.

## Readiness

`/readyz` asks up to four shards, and needs one answer. If it needed all, one stopped shard would take every gateway out of its load balancer.
