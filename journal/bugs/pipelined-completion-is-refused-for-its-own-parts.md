# A pipelined completion is refused for its own parts

**Found by** an outside test of [the fix for given-up aborts](given-up-abort-drops-a-later-part.md), which caused it.

**How it shows.** A client pipelines three parts and the completion while the gateway is paused for 0.15 s or more. The parts get 200, and the completion 503. So does an abort.

**Cause.** Parts now count against the end of their upload, and after a pause their stamps may be later than its earliest arrival. Other writes leave a stamp for the rest of their pipeline to follow. Parts take no turn, and leave none.

**Open.** An attempt had each part leave its stamp under the name of its object, without taking a turn. The test still failed, and the reason was not found. The earlier fix was kept, as it trades the loss of an acknowledged part for a refusal.

**Test.** `TestACompletionIsNotRefusedForThePartsOfItsOwnPipeline`, which is expected to fail.
