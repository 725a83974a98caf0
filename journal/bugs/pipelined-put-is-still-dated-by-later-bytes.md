# A pipelined put was still dated by later bytes (partly open)

**Found by** a tester of [the fix for requests behind one that waits](cut-upload-undoes-later-write.md), on real processes. It is older than that fix.

**How it showed.** A pipelined put whose client had left undid a later write through another gateway, in two ways:

- 300 puts came over 30 s, behind a download that was not taken. 22 of 150 writes that came 150 ms after their put were undone.
- A whole put lay in a paused gateway, and its client sent another request two seconds later.

**Cause.** A connection kept 128 dates, and two that were merged got the later one. In a pause only the kernel keeps one, that of the last byte.

**Fix.** Against other gateways' writes, a request counts as having come at the earliest that it may have (`Sender.HeadLeeway`). That is the first of the merged dates, or the beginning of
the pause if its client has left and more bytes lie behind it. And the watched connections share room for 16,384 dates, so that few of them need no merging.

**What remains.** Against the same gateway's writes, and in the root group, the later date still counts. One moment orders all of a gateway's writes to a name, and by an earlier one a request would be dropped for
the one before it in its own pipeline. That would lose ffmpeg's uploads in every pause. It is listed under `cut-upload-undoes-later-write`, and `TestARequestThatLayUnreadIsNotDatedByTheNextForItsOwnGateway` is marked.

**Tests.** `TestARequestThatLayUnreadIsNotDatedByTheNextForOtherGateways`, `TestAHeadAmongMergedSightingsIsAsOldAsTheFirst`, `TestBatchesAreMergedOnlyWithoutRoomAndKeepTheirFirstDate`.
On real processes none of the 150 writes is undone and no put is dropped. In the pause the later write stays in three tries of three.

**Cost.** A pipelined write whose client does not wait is dropped if another gateway wrote its name earlier in the same pause, [as over HTTPS](tls-request-is-dated-by-its-clients-leaving.md), or between merged dates.
The dates can take about 10 MB more in all.
