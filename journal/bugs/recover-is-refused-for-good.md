# `quarry recover` was refused when only some groups were outdated

**Found by** the review of 0742b95.

**How it showed.** Two of three meta disks were lost, and the third lacked one shard's last write. Every group stopped, and the status
advised `quarry recover`. The command was refused each time, with the false claim that the folders knew nothing of the stores' data.

**Cause.** `inspect.Objections` counts a group that only waits for an outdated one as outdated too. It did so with a new report, which
lacked `Founded`, and `Operator.AcceptLoss` takes such a report for an empty folder.

**Fix.** The report is copied, and only its objection changes. Where several replicas of a group object, a founded one speaks for the
group, so an empty folder beside it cannot cause the refusal either. Folders that are all empty, or of another founding, are still refused.

**Tests.** `TestRecoverGoesOnAfterTheLossOfAMajority` in `metadata/meta`, and `TestAFoundedReplicaSpeaksForItsGroup` in `maintenance/inspect`.

**Cost.** None.

**Review.** The change was read and the reproduction rerun, and nothing was found. No other version of it was tried.
