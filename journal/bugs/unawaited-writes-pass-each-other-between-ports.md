# Unawaited writes passed each other between the two APIs

**Found by** an outside test that holds a record of requests against the promises.

**How it showed.** A client put a name through one port, closed, and put it again through the other. In 682 of 1,500 pairs the first content stayed. Now it does in none.

**Cause.** Each port had its own loop of accepts, and a connection got its place in the line when its loop came to it. Under TLS a client must wait for its handshake, so only plain HTTP was affected.

**Fix** (`httpserver/ports.go`). The plain ports accept under one mutex, until neither has a backlog. If both had connections, these are merged by the kernel's time of their first bytes. The times of `TCP_INFO` are too coarse for that.

**Cost.** A few system calls for each plain connection, and the kernel dates each packet. The order is exact only on Linux, among up to 1,024 waiting connections, and if the wall clock does not step back between two.

**Tests.** `TestWritesThatAreNotAwaitedKeepTheirOrderBetweenPorts`.
