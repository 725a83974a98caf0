# A flood of ingest was never shed, and other keys were refused for it

**Found by** an outside test of fair shares.

**How it showed.** Beside a shipper that sent 600,000 lines a second, a steady key got 429 for up to a third of its appends. The shipper got none.

**Cause.** There were three.

- An ingested request counted as one write, whatever its size, and only after it had been decoded.
- Any number of requests were decoded at once, so each step of another key's append queued behind them.
- A key was refused once it had more than an equal share of the shedder's limit. A limit that has just been imposed is far below what is under way, so a key with a seventh of that was refused too.

**Fix.** A KiB of records counts as a write, and the shedder is asked before the body is read. Decoding holds one of `decoding_cores`, and gives it up every 10 ms. So does the decompression of any body. An equal share is one of all that is under way.

**Left.** In the outside test the flood now has 75 % of its requests refused, and the steady key 0.7 %, mostly as a flood begins. Its median wait still rises from 14 ms to between 40 and 100.

**Tests.** `TestAFloodOfRecordsIsShedBeforeItIsDecodedAndASteadyKeyIsNot`, `TestLongWorkGivesItsCoreUpByTheClock`, `TestABodyIsDecodedOnACoreThatItGivesUpToWaitForItsClient`.

**Cost.** One key decodes on at most 70 % of a gateway's cores. A lone shipper's rate was the same within the noise.

**Later.** A key is now [judged by what it asks for](../overload.md), from before its body is decoded, so the test allows the steady key no refusal as the flood begins. Its longer waits remain.
