# `sync --from` stops at a file that has gone or lost bytes

**Found by** an outside test of the copying commands.

**How it showed.** A file of over 1 MiB was deleted in the source between its listing and its copy. The whole run ended with exit code 7, and named no file. One that had lost bytes ended every run, so the files behind it were never copied.

**Cause.** The import's body failed with the source's refusal. The Go client took that for the target's answer, and returned a bare copy of it. That dropped the mark by which the command knows an unreadable file.

**Fix.** The client keeps the error of a request's body as it is. That also holds for a `PutFrom` that reads from a cluster.

**Test.** `TestALargeFileThatItsSourceRefusesCostsOnlyItself`.
