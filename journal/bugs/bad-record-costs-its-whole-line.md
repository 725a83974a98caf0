# Bad record costs its whole line

**Found by** an outside test of the relatives of earlier fixes.

**How it showed.** An array with one `NaN`, sent as NDJSON, got 200 with one rejection, and its sound records were not stored. So did objects that were joined on one line.

**Cause.** Both forms were recognized only if the whole body was valid.

**Fix.** Under any JSON type, a body that begins and ends like an array of objects is one. A body of one malformed line that may join objects gets 400. In NDJSON of several lines, a line stays one record: 400 would make a shipper drop them all.

**Test.** `TestAMalformedRecordTakesNoOtherOfItsLineAlong`.

**A regression.** At first this also took NDJSON for an array if its first and last lines were malformed and bracketed. Now a whole record in the second line rules that out.
