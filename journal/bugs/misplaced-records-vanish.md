# Misplaced records vanish

**Found by** an outside test of the relatives of earlier fixes.

**How it showed.** A Loki or OTLP body with one misplaced brace got a plain success, and nothing was stored.

**Cause.** An unknown field counted only in the very object that lacked its list.

**Fix.** In OTLP, a list of records at the wrong depth gets 400. In Loki's JSON, an unknown list of lists or objects is a rejection within a stream, and gets 400 outside.

**Test.** `TestRecordsAtTheWrongDepthDoNotVanish`.
