# `--keep-old` ended the secret in another copy of `cluster.json`

- **Found by** reading [the fix before](interrupted-rotations-end-the-keys-in-use.md).
- **It showed** at eight versions of a key: a rotation from an older copy of the file said that the old secrets stay valid, and the newest was refused from then on.
- **Cause:** a version that the command's own file lacks was taken for one that nobody had saved.
- **Fix:** `--keep-old` ends nothing on a guess. At eight versions it is refused, unless the operator says `--end-newest`. A plain refusal would not do: after an interrupted eighth rotation, no way would be left to change a key without failing its clients.
- **Cost:** one flag. A rotation without `--keep-old` still makes room, as it is meant to end all other versions.
- **Test:** `TestKeepOldEndsNoSecretOfAnotherCopy`. `TestKeepOldIsRefusedIfAnOldSecretWouldHaveToEnd` demanded the guess, and now gives the flag.
