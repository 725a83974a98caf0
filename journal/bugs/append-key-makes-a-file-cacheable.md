# A key that may only append could have caches hand a file to anyone

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** The append that made a file could give it `Cache-Control: public`. A shared cache would then serve all that others appended to it to readers without a key.

**Cause.** Of the headers of such an append, only an expiry needed the right to write.

**Fix.** So does any `Cache-Control` that lets a cache serve the file, singly or in a batch. A type is still allowed, since a shipper needs it and [every read is sandboxed](s3-reads-can-run-script.md).

**Tests.** `TestAKeyThatOnlyAppendsCannotLetCachesServeAFile`.

**Cost.** Such an append gets 403.
