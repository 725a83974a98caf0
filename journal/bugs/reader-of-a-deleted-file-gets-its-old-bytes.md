# The reader of a small deleted file got its old bytes

**Found by** an outside test of the mount.

**How it showed.** `exec 3>tmp 4<tmp; echo data >&3; rm tmp; cat <&4` printed nothing, and succeeded.

**Cause.** The copy that a reader gets at its open was served once the file had gone, whatever had been written since.

**Fix.** An open file notes the newest content that any answer has shown. An older copy gives `ESTALE`, and `fstat` shows the newest size, so that `tail -f` tries to read.

**Tests.** `TestRandomReadersOfDeletedFilesGetTheLastBytesOrAnError`, `TestAReaderGetsNoCopyThatAStatHasShownToBeOld`.

**Cost.** One small allocation for each request.
