# Shown md5 sticks to other bytes

**Found by** an outside test of [the fix that shows a put's MD5](s3cmd-sync-skips-a-put-of-equal-size.md).

**How it showed.** A program edited an object and kept its metadata. `rclone copy` then failed for good with "corrupted on transfer".

**Cause.** The MD5 is shown as metadata, and was stored like a user's when it came back with other bytes.

**Fix.** The exact pair of fields that Quarry shows is never stored. s3cmd's and rclone's own fields have other forms, or come singly.

**Test.** `TestTheShownMD5DoesNotStickToOtherBytes`.
