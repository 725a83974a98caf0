# A gateway that woke took its own pause for its client's stall

**Found by** reading the code. Who read it is not recorded.

**How it showed.** It was found by reading. A gateway that stood still for a minute in a head, for two in a body or for five between requests ended the connection as it woke.
Whole writes that had arrived meanwhile were dropped, and a client that reads no answers did not learn of it.

**Cause.** A read whose deadline has passed fails without a look at the socket.

**Fix.** A read that is overdue goes on if bytes are waiting (`conn.readOn`). Their [age](frozen-gateway-replays-old-writes.md) then decides, as for any request.

**Tests.** `TestAGatewaysOwnPauseDoesNotCountAsItsClientsStall`.

**Cost.** One system call before a connection times out.
