# A signal made `quarry append --split` store half a line

**Found by** the review of 0742b95.

**How it showed.** A producer that buffers its output stood in mid-line at SIGTERM. The half was stored, with exit code 0, and the next append was joined to it.

**Cause.** The unfinished line was sent at the end, whether the input had ended or a signal had ended the run.

**Fix.** It is sent only at the input's own end. Otherwise it is named as not stored, goes to `--unstored`, and the exit code is 9.

**Tests.** `TestASignalStoresNoHalfLineOfASplitStream`.

**Cost.** None.

**What remains.** The line's second half stays in the pipe, so whoever takes the pipe over must be given the first half before it. Without `--split` the input is a stream of bytes
that need not have lines, so all that was read is stored, and the next reader of the pipe continues it.

**Review.** Its tests fail without the fix, and the reproduction passes. But Ctrl-C and systemd signal the producer too. It then dies in mid-line, the input ends, and the half line was still stored
with exit code 0. A pipe's last line without a newline now waits half a second, and is stored only if no signal has come (`TestASignalToTheWholePipelineStoresNoHalfLine`).
A producer that dies alone cannot be told from one that ends without a newline.
