# Copies of version 9's files are not mended

**Found by** reading [the mending](files-renamed-before-the-finish-expire-early.md), which happens once, at `upgrade finish`. It is open.

**How it showed.** The last release backed up a file that had only a link in another bucket left. Restored into a new cluster and deleted there, it went to no trash.
A renamed and ingested log from that backup did not follow its first rule.

**Cause.** A description does not say which version has made it, nor whether a link was ever renamed.

**Tried.** Mending every import made files of version 10 permanent whose rule had changed its anchor, and was undone. So was a narrow form for ingested logs, which asked for a rule with just their time to live:
`TestFilesLiveAsLongAsTheContractSays` found a file of version 10 that it made permanent. A mark on all new descriptions would tell the two apart, and was not built. For renamed links, the backup lacks what the mending goes by.

**Tests.** `TestAnIngestedLogFromAnOldBackupFollowsItsFirstRule` and `TestAFileWithOnlyGuestsFromAnOldBackupGoesToATrash`, which are expected to fail.
