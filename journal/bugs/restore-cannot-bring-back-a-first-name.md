# A restore cannot bring back the first name of a file

**Found by** an outside test of the copying commands.

**How it showed.** After the first of two names was deleted, a restore made a separate file of it, and called the other `taken`. `sync --from` did the same once the source had a new link that sorted first.

**Cause.** The bytes went under the first free name, without a look at the later ones.

**Fix.** A name that seems to have the file goes first, and the others are linked to it. The file keeps its id, and any names that it has gained since. At first there was an exception if `--overwrite` had to replace another file under the first name. That wrote the file anew, and parted it from its newer names. The exception is gone.

**Cost.** One request for each file that has several names in its own bucket.

**Tests.** `TestALostFirstNameComesBackAsALink`, `TestAFirstNameThatAnotherFileHasTakenComesBackAsALink`, `TestANewLinkThatSortsFirstJoinsTheCopy`.
