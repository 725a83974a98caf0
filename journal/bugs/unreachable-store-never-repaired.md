# The copies of a store that nobody could reach were never replaced

**Found by** the review of 0742b95.

**How it showed.** A store could call out but took no calls. None of its copies could be read, and none was replaced,
though the status said that this would happen after a minute.

**Cause.** Repair went only by the roster, which comes from heartbeats. A copy whose store gave no answer was neither good
nor bad, without a limit on time.

**Fix.** When a serving store does not answer a scan, the meta node tries it every five seconds, and has up to three other
stores try too (`repair/silence.go`). While at least one of them reports back and nobody gets an answer, the store counts
as down: it is no target, and after a minute its copies are replaced. One answer to anybody ends that, so a store that
only this meta node cannot reach keeps its copies, and the status counts them as lacking.

**Tests.** `TestAStoreThatOnlySendsHeartbeatsIsRepairedAround` and `TestAStoreThatOnlyTheRepairerCannotReachKeepsItsCopies`
in `maintenance/repair`.

**Cost.** A new call, `store.Reach`, and stores may call `store.Stat`. The minute begins with the first scan that meets the
silence, which in a quiet cluster comes within half a minute, or five if scans are slow.

**Review.** An independent review let a store, or the meta node, run only for a moment every few seconds. No sound store was given up (`TestAStarvedStoreKeepsItsCopies`).
