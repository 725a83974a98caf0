# A put whose client closed its half got 200, and was deleted by the old content's expiry

**Found by** a tester of [the fix for keyed puts](acknowledged-put-takes-the-old-contents-expiry.md), on real processes. It comes from [storing puts under a later expiry](whole-put-is-dropped-for-a-later-tier.md).

**How it showed.** During the upload of a permanent file, `?expiry` was set on its old content. The uploader closed its half, and read 200. Five seconds later the file was gone.

**Cause.** Such a client cannot be told from one that has left, so its put kept the later expiry. It still got the answer.

**Fix.** Such a put is stored, but answered with 503, which promises nothing (`Service.Serve`). Nor does it wait 100 ms any more for a hang-up that has been seen, which had slowed a pipeline to ten puts a second.

**Tests.** `TestAPutIsNotAcknowledgedWithTheOldContentsExpiry`. The tester's script passes.

**Cost.** A client that closes its half must repeat such a put.
