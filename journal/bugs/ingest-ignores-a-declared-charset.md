# Ingest ignored a declared charset

- **Found by** an outside test of ingest.
- **It showed:** Lines in `charset=utf-16le` without a mark were stored with their zero bytes, and no search found them.
- **Cause:** Only a byte order mark was looked at.
- **Fix:** `htmlindex` decodes the declared charset, and an unknown one gets 415. UTF-8, ASCII and `binary` stay byte for byte.
- **Test:** `TestADeclaredCharsetIsDecodedOrRefused`.
