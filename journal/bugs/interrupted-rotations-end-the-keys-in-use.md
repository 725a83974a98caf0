# Interrupted rotations ended the keys in use

- **Found by** an outside test of the operator's commands.
- **It showed** after six rotations with `--keep-old` and two interrupted ones: the tokens in `cluster.json` were refused.
- **Cause:** a ninth version ended the second newest, on the guess that nobody had saved it.
- **Fix:** the command names the version in its file, and a later one makes room. `--keep-old` is refused if the file has the eighth.
- **Cost:** one more request for `--keep-old`. A gateway with the older program still guesses. The command knows only its own file,
  which was [a bug of its own](keep-old-ends-another-copys-secret.md).
- **Test:** `TestInterruptedRotationsEndNoSavedVersion` and `TestKeepOldIsRefusedIfAnOldSecretWouldHaveToEnd`.
