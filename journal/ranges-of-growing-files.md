# Ranges of a growing file

**Problem.** `aws s3 cp` takes a large object's size and ETag from a `HEAD`, and sends that ETag in `If-Match` with each range or copied part. One append in between gave 412,
so a copy of a busy log failed 13 times of 14, though no byte that it asked for had changed.

The bytes of an earlier version are the start of the file. All that is missing is its size, and proof that only appends have followed.

| option | |
|---|---|
| Ignore `If-Match` if the file's id and rewrite version fit | The last range is often open (`bytes=N-`), so the copy would be longer than its `HEAD` said, under an ETag that never had those bytes. An MD5 has no version to compare |
| Keep each version's size in the shard | A record for each append, on the hot path, with a limit on how long a download may take |
| Find the size from the extents | A repack merges them |
| Make the ETag from the id, the rewrite version and the size alone | After a rollback that nobody noticed, two contents could share an ETag. The version's floor prevents that today |
| **Put the size into the ETag, beside the version** | Chosen. No history and no time limit |

None of the others was built. An append's ETag is now `"FILE-VERSION.SIZE.CRC"`. It keeps a single dash, by which S3 tools tell that it is no MD5. The CRC keeps a mangled tag from naming
a version that never was. It is no secret, and need not be: whoever may read the file may read its start.

The ETag of a put, S3's MD5 among them, and that of a file from format 10 have no size. So the first append after one notes it in the entry, with its size and version (`before_appends`).
A version is readable if it is not below the rewrite version, which also covers a recovery from a backup.

A log of format 10 has appends whose `If-Match` names the old kind of ETag, and they must be replayed with the same result. So the new kind hangs on a field of the command.

**Left as it was.** The HTTP API's `If-Match` is exact, as its contract says; its clients have `Quarry-Rewrite-Version`. An earlier version's time is not kept. Nor are its parts, which can be
10,000 runs that each append would rewrite, so a read by `partNumber` gets 412.

**Result.** awscli 1.45 on a 30 MiB log under steady appends: 4 of 4 downloads and 4 of 4 copies within S3 succeeded, and each was a prefix of the log.
