# `--newest` repeated a line of a renamed file

**Found by** a search in answers of four lines, with a rename between each two. It gave 46 lines for 40, and 40 without the renames.

**Cause.** A line's rank ended with the hash of its key, to tell a file's names apart. Under a new name the cursor's own line ranked below the cursor in half of all cases.

**Fix.** Only a file with several names has that hash in its ranks.

**Tests.** `TestTheNewestLinesComeOnceForEachNameThoughTheirFileIsRenamed`.
