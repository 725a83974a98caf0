# A request behind a cut TLS record got that record's date

**Found by** a tester of [the fix that caused it](cut-https-upload-still-undoes-later-write.md), on real processes.

**How it showed.** A pipelined put was dropped for one that had come earlier. With a paused gateway, it was also undone by such a one.

**Cause.** One read returned the end of the cut record and all records behind it, and they shared its date.

**Fix.** A read ends with the record that it continues.

**Tests.** `TestARequestBehindACutRecordHasItsOwnDate`.

**Cost.** Up to one more system call for each record.
