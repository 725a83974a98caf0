# A retry of an ingest was decoded in another way than its first attempt

- **Found by** an outside test of an upgrade from c42108a5, before the next release.
- **It showed:** A retry with a declared charset, or an unknown OTLP field, got 409 from a gateway of the other release. By reading, one whose time has a newly known name would have been stored again, in another file.
- **Cause:** The new decoders made other lines, and no version gated them.
- **Fix:** They need version 12, and a request's recorded routing says which it was decoded by.
- **Test:** `TestARetryOfAnIngestIsDecodedAsTheLastReleaseDid`.
