# A write looked new if only the thread that read it had stood still

**Found by** reading the code after an outside check of histories, on a machine at a load of over 200.

**How it showed.** In 1 of 1,246 cases a `?mtime` that its client had given up undid one that was sent 433 ms later through another gateway. The check's backup has the older time.
That this bug was the cause is an inference: no log dates the request. The check also forks, so a child of its own may have kept the connection open.

**Cause.** A gateway asked the kernel when bytes came only if no read was waiting for them, or the whole process had stood still. A read that waited was taken to be woken at once.
On a starved machine one thread can wait for a core while the others run. Its request then counted as the later one, and nobody looked for its client. The code is the same in c42108a5.

**Fix.** Each write that gets a goroutine checks its date against the kernel's. A date that is 125 ms too late or more is moved back, and the difference counts as a stall.

**Tests.** `TestAWriteIsDatedByItsArrivalIfOnlyItsReaderStoodStill`.

**Cost.** One `getsockopt` for each write but the HTTP API's plain appends. It was not timed.

**Not covered.** The kernel knows only when a connection's last bytes came. So a starved reader still dates a request too late if its body or a pipeline has kept coming meanwhile, which is the open `starved-reader-misdates-a-pipeline`. A plain append is not checked.
