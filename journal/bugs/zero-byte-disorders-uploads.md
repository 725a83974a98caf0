# A zero byte put the listing of uploads out of order

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** Uploads of `a` and of `a\0!` were listed in the wrong order, and a marker or a prefix with a zero byte gave the wrong ones.

**Cause.** In an upload's name a zero byte ends the key.

**Fix.** No upload is begun for such a key. A prefix with a zero byte lists none, and a marker counts up to it.

**Tests.** `TestAZeroByteDoesNotDisorderTheUploads`.

**Cost.** Such a key gets 400 for an upload in parts. A single put, or a rename to it, works.
