# A copy in parts joined two versions if only some parts named theirs

**Found by** a tester's reading, and then shown on real processes.

**How it showed.** One range was copied with `x-amz-copy-source-if-match` and one without, and the source was overwritten in between. The completion got 200, though docs/s3.md promises 409.
So it did if the second range came through a link to the same file.

**Cause.** [The first fix](copied-parts-mix-versions.md) noted no version for a part that named one, and compared parts only by their source's name.

**Fix.** Each range notes its version, and whether it was named. Ranges of one name, or of one file, may differ in version only if all of them are named.

**Tests.** `TestAPieceThatNamesNoVersionIsComparedWithAllOthers`; `TestNamedPiecesOfTwoVersionsAreJoined` holds the exception.

**Cost.** About 70 bytes for each part that names its version.
