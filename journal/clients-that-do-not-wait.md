# Clients that do not wait

ffmpeg exited with 0, and none of its six segments was stored. It sends a file, closes the socket and never reads the answer.
net/http cancels a request as soon as it reads the end of the connection, so the write was cancelled on its way to the stores.
Bodies of a known length had escaped only because the watch for a hang-up is turned off for them, to save a system call.
A `GET` after a half-close got 503 for the same reason.

**The server now gives every handler a context that the connection does not end.** Detaching only the writes, in each API, was
the other option. It would have left the half-closed `GET` broken, and each new handler would have had to remember it. The three routes that
can run for hours without sending a byte ask for the old behaviour. A detached write is still bounded: its body fails when it breaks
off or stalls, and each call to another node has its own timeout.

That was expected to be all. A test that compares what real ffmpeg uploads with what it writes to a folder found two more
defects, and one with raw sockets a third.

## The last playlist was often an old one

ffmpeg sends each version of the playlist on a new connection, a millisecond apart when it copies a file. Those puts raced.

| order of the puts to one name | runs that ended with an old playlist |
|---|---|
| none | 2 of 8, in the test |
| that in which their bodies were complete | 0 of 30 with 10 s segments, but 18 of 30 with 1 s segments |
| that in which their connections were accepted | 0 of 30, and 0 of 30 |

The runs uploaded a minute of video at 2 Mbit/s, on 32 cores with a load average of 50 to 57. The second option was built first, in
the write path. It failed because goroutines do not start in the order of their connections. The third has to wait for an earlier connection
whose request has not been read yet, so it lives in the server. It covers only puts in chunks that close their connection. For all puts, it would limit
a name to one put for each commit's latency, and would let one slow upload delay the next.

Dropping a put that a later one has overtaken was rejected on paper, as a client that only half-closes is owed an answer with a version.

## Pipelined uploads lost their tail

With `-http_persistent 1` ffmpeg pipelines everything on one connection. Two things went wrong once it had closed that.

- The first answer made its kernel reset the connection, the next could not be written, and net/http gave up the requests that had
  already arrived behind it. Such a failed write is now ignored for all but reads.
- On that reset its kernel also drops what it has not sent yet. In 20 of 20 runs the last playlist never came. These bodies did not arrive
  whole, so no promise was broken, but ffmpeg still exited with 0.

The only cure for the second is not to answer while the client may still have bytes on their way. A gateway now holds back the answers to puts in
chunks, from the moment that it finds more input waiting, until the client pauses for 250 ms. With that, 0 of 40 runs lost anything, at a load
average of 73. The held answers need a bound, so an upload of over about 1,250 segments that never pauses can still lose its tail.
