# A key was refused its own folder without the slash

**Found by** an outside test of the recursive verbs.

**How it showed.** `du logs/web` and `rm -r logs/web` were refused for a key with the prefix `web/`. So was that directory in `Client.FS`.

**Cause.** The name was first tried as a file's, which lies outside the prefix.

**Fix.** After that refusal it is still tried as a folder's.

**Tests.** `rm.txtar`, `TestAKeyWithAPrefixOpensItsOwnDirectory`.
