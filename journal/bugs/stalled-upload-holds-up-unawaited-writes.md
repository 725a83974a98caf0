# A stalled upload holds up its client's unawaited writes

**Found by** an outside test of [other waits](writes-wait-for-each-other.md).

**How it shows.** The gateway does not read an upload's body, as when its shard has stopped. A write to another name, from the same address and key, then waits up to a minute if its client does not wait for answers. It is stored after that.

**Cause.** The unread bytes may hide an earlier write to that name, and only reading them tells.

**Open.** No fix was built. A shorter wait lets ffmpeg's delete [pass its put](write-on-an-answered-connection-is-passed.md) whenever stores are slow, and a wrong order is worse than a delay.
A `Content-Length` can show that the socket holds only the body, but not what the client's machine holds behind it, and a stream has no length. Reading ahead has no bound, as a body may have terabytes.

**Test.** `TestABodyThatIsNotReadHoldsUpNoHungUpWriteToAnotherName`, which is expected to fail.

**Since then** [the order between connections was withdrawn](../no-order-between-connections.md), which ended this.
