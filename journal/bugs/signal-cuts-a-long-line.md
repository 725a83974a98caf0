# After a signal, `quarry append` stored half of a long line and exited with 0

**Found by** a tester of the command line, who saw it twice.

**How it showed.** A producer wrote lines of megabytes. After SIGTERM the file ended in the middle of one, whose rest lay in the pipe.

**Cause.** The end of the last line is read in single bytes, so that the next stays in the pipe. The second for which the command waits for its producer also counted the calls for bytes that were already there. It ran out after two or three megabytes.

**Fix.** Only real waiting counts (`cli/append_input.go`). An input without lines must still end. So after a further 4 MiB, the longest line that is kept in one append, the command stops.
At first it exited with 9 then. A tester of the fix pointed out that it had stored all that it read, for which 0 is promised, so it exits with 0 again.

**Tests.** `TestASignalEndsNoLongLineWhoseRestIsWaiting`. On real processes, with lines of 4 MB, five runs of six ended in mid-line, and now none of six.

**Cost.** Such a line delays the exit by about a second for each MiB. A producer that keeps the command waiting for over a second in mid-line still leaves a part of a line in the file, as the documents now say.
