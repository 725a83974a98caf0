# An OTLP value of unknown fields was acknowledged and dropped

- **Found by** an outside test of ingest.
- **It showed:** `"body": {"text": "…"}` got 200, and was stored as `null`.
- **Cause:** Unknown fields were ignored, also where they were all that a value had.
- **Fix:** In JSON, the unknown members of a value, a pair, a list or a record that has no content become its content.
- **Test:** `TestUnknownFieldsInPlaceOfAValueAreKept`.
