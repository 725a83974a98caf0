# `s3cmd sync` skips an overwrite of equal size

**Found by** an outside test of the S3 API.

**How it showed.** After an overwrite, a write through the mount or a restore, the folder kept the old bytes, and s3cmd succeeded.

**Cause.** Such a file has no MD5, and s3cmd then compares only sizes.

**Fix.** A restore carries the MD5 of a put. For a file without one, `HeadObject` computes it, but only for a signed request without a `User-Agent`, which is how s3cmd asks. To do so for all would make each look at a log read it. Beyond 1 GiB, or if the bytes cannot be read, it shows a random text, so s3cmd copies the file. A fixed text would let it take two such files for copies of each other.

**Cost.** s3cmd looks at each such file under the prefix that it syncs, so the gateway reads them all. Longer ones are copied each time. An upload in parts has no MD5, as in S3.

**Test.** `TestAnOverwrittenFileShowsAnMD5`.
