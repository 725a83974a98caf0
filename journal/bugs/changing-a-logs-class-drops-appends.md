# Changing a live log's class with awscli dropped acknowledged appends

**Found by** the review of 0742b95.

**How it showed.** `aws s3 cp s3://b/log s3://b/log --storage-class STANDARD_IA` copies a log of over 8 MiB onto itself in parts. An append that
came before the completion got 200 and was then gone. An overwrite, a put or a deletion was undone in the same way.

**Cause.** A copied part noted its source's file, but not its version, so the completion replaced whatever the name held by then.

**Fix.** A part that is copied from the object that its upload will replace, under any of its names, notes that object's ETag. All such parts must agree, and the
completion commits only if the name still leads to that file with that ETag. Otherwise it gets 409 `ConditionalRequestConflict`.
An append can also land between the client's `HEAD` and its first part, which then copies too little. That looks just like a wish to shorten the object.
So an upload of only such parts, none of which reaches the object's end, is refused unless one names the ETag in `x-amz-copy-source-if-match`.

**Tests.** `TestACopyOntoItselfInPartsUndoesNoWrite` and `TestACopyInPartsShortensAnObjectThatItHasSeen` in test/s3.

**Cost.** The class of a busy log of over 8 MiB cannot be changed with awscli; `?tier` does it. A client that shortens an object by copying must name its ETag.
A part that is copied from another name costs one more lookup.

**What remains.** An upload that also has bytes of its own replaces what was written before its first copied part, as a put would, unless it names an ETag.

**Review.** A completion that named the ETag in its own `If-Match` was refused when it shortened the object, though it could undo nothing. It now passes
(`TestACompletionThatNamesTheETagMayShorten`, which also repeats it). An upload with bytes of its own says what the whole object is to be, so replacing is what it asks for.
The detached link was seen with awscli. Two remedies were weighed, and neither was built. A refusal takes away what `TestCopyOntoItselfKeepsTheExpiry` requires. Setting the attributes and then
aborting the upload takes two commits, so an abort and the completion could both succeed, and a repeat would find no receipt. It needed a transaction that ends by relabelling the frozen file, which [now exists](self-copy-in-parts-detaches-links.md).
