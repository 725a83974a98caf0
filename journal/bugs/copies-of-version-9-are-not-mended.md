# Copies of version 9's files are not mended

**Found by** reading [the mending](files-renamed-before-the-finish-expire-early.md), which happens once, at `upgrade finish`.

**How it showed.** The last release backed up a file that had only a link in another bucket left. Restored into a new cluster and deleted there, it went to no trash.
A renamed and ingested log from that backup did not follow its first rule.

**Cause.** A description does not say which version has made it, nor whether a link was ever renamed.

**Tried.** Mending every import made files of version 10 permanent whose rule had changed its anchor, and was undone. So was a narrow form for ingested logs, which asked for a rule with just their time to live:
`TestFilesLiveAsLongAsTheContractSays` found a file of version 10 that it made permanent.

**Fix.** The description does not tell its version, but the backup's point and the source cluster do. If that is below 10 and the target's is not, `restore` and `sync --from` run the upgrade's own mending on each description, under the source's rules.
A target below 10 mends the files at its own upgrade. For a file whose trash is unknown, `--prefix` also makes the bucket with the longest one.
[Renamed links](old-copy-takes-a-moved-name-for-a-link.md) came later. A last good version from before the finish was suspected of staying unmended, and is not: the next round gives it the cluster's present description, also with `--full`. `TestALastGoodVersionFromBeforeTheFinishIsMended` passed without a change.

**Cost.** As after an upgrade, such files [may live too long](upgrade-keeps-some-renamed-files-too-long.md). So may an ingested log that was only linked, as a description does not show which name came first.

**Tests.** `TestAnIngestedLogFromAnOldBackupFollowsItsFirstRule`, `TestAFileWithOnlyGuestsFromAnOldBackupGoesToATrash`, `TestAFileWithOnlyGuestsGoesToATrashIfItsBucketIsRestoredAlone`, `TestACopyOfAnOldClusterMendsIncompleteRecords`.
