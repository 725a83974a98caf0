# An append on a mount hung if its file was renamed and renamed back

**Found by** an outside test of the mount.

**How it showed.** `fsync` hung, while the mount sent thousands of requests a minute.

**Cause.** The append kept its idempotency key, so it got the first 412 again. The search for the file then found the same name, without a pause.

**Fix.** It takes a new key after a 412. A search that finds the same name pauses, and fails after 200 rounds. A link also states that its name must be free, so it and `RENAME_NOREPLACE` give `EEXIST` after an attempt in doubt.

**Tests.** `TestAnAppendFollowsAFileThatIsRenamedAndRenamedBack`, `TestANameThatIsTakenAfterAnAttemptInDoubtGivesEEXIST`.

**Cost.** One more request for a link onto a name that has just been taken.
