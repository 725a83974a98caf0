# `sync --from` publishes through a removed link

**Found by** an outside test of the copying commands.

**How it showed.** During a run, the source removed a file's public name, and then put private content into the file. The copy showed that content under the public name.

**Cause.** The names from earlier pages of the listing were joined to the newest description unchecked. They also counted towards the file's links, so it was taken for whole too early, and its last name became a separate file.

**Fix.** A version keeps only the names that its own description has. The others are looked at again at the end of the run. A release without exports is asked where each name leads, also after the bytes have been opened, as it cannot promise the version that was described.

**Cost.** With such a release, a few more requests for each further name of a file.

**Tests.** `TestARemovedLinkGetsNoLaterContent`, `TestLinksThatAreMadeDuringARunStayLinks`.
