# `sync --from` loses a file whose successor moves on

**Found by** an outside test of the copying commands.

**How it showed.** Two files passed through one name during a run. The second replaced the copy of the first, which was never copied under its new name. The run exited with 0.

**Cause.** A displaced file was owed again only when its successor was reported under that name. One that had moved on before its verification never was.

**Fix.** A try that does not count vacates its names too.

**Cost.** None. The successor's copy under the name that it has left is removed by the next run with `--delete`, as after any rename at the end of a run.

**Test.** `TestAFileIsCopiedAgainIfItsSuccessorMovesOn`.
