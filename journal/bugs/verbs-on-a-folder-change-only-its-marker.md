# `expire`, `mv` and `rm` of a folder changed only its marker

- **Found by** an outside test of the command line.
- **It showed:** After one `cd` on a mount, `quarry expire logs/case/ --ttl none` said "never", and every file still expired.
- **Cause:** A name that ends in a slash was taken for a file's, and the marker is one.
- **Fix:** Every verb for single files refuses such a name with exit code 2, unless the folder is empty.
- **Test:** `folders.txtar`.
