# `sync --from` publishes a link in a reopened prefix

**Found by** reading the fix for prefixes that are closed during a run.

**How it showed.** A source before version 10 closed a public prefix, linked a private file into it, removed the link, and reopened the prefix, all during a run. The copy got that link, and showed the file to anyone. So it did with an empty file.

**Cause.** Such a source does not show that a prefix has been closed meanwhile. Reading a file's bytes confirms its first name after the settings have been read, but nothing confirmed a further name, or that of an empty file.

**Fix.** From such a source, those names are looked up again after the settings, if they are public. A file that has lost one is described anew.

**Cost.** One request for each such name.

**Test.** `TestAReopenedPrefixOfAnOldSourceGetsNoNameThatWasOnlyPrivate`.
