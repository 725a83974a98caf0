# The end of a pipe

`quarry append` had no handler for signals, gave up after 10 s without the cluster, and stopped at the first line without a key.
On the old program, each of SIGTERM, SIGINT and SIGHUP killed it, and `a⇥1`, `nokey`, `a⇥2` under `--split` stored only the first line.

## Outages that outlast an idempotency key

Waiting for ever is easy. The trouble is the one request that was under way when the outage began: it may have landed, and the cluster
forgets its key after 12 to 15 minutes. These were weighed on paper:

- **Repeat it anyway.** That stores up to 4 MiB twice, and nobody is told.
- **Put `Quarry-If-Size` on every append.** That is exact, also against a gateway that wakes up late. But several pipes may feed one file,
  and each would then keep failing the others' conditions.
- **Keep a sequence number for each producer in the file's entry,** as Kafka does. That is exact for everyone, but it is state in every
  entry that nothing ever ends, for a case that needs an outage of ten minutes.
- **Chosen: remember where the file ended, and look at it when the key is too old to trust.** A file that has not grown by the request's
  length cannot hold it. Otherwise a key that may read searches the new bytes. One that may only append learns the size from an empty append.

The last leaves cases that cannot be decided. There it sends again and says so, because a duplicate can be removed and a loss cannot be
undone. docs/command-line.md lists them, and the three that it does not notice.

`TestAShipperOutlastsItsIdempotencyKeys` moves the client's clock and gives each attempt a new key; if the key is trusted all the same, the line is
there twice. One run by hand took the real time. A proxy passed an append on, dropped its answer, and gave 503 for 17 minutes while the cluster ran on. With a key that
may only append, the file then held each of three lines once. As a control the dropped request was sent again under its key, and the cluster did store it a second time.

The price is one look at each file before its first append. 2,000,000 lines of 106 bytes through a pipe, on a machine with a load of 50 on 32 cores, twice each:

| | before | after |
|---|---|---|
| into one file | 2.8 s, 2.5 s | 2.6 s, 2.1 s |
| into 10,000 new files, with `--split` | 16.3 s, 14.2 s | 16.1 s, 17.8 s |

With the cluster down it took 8,454,144 bytes out of the pipe and then blocked, at 59 MiB resident.

## Signals

A goroutine that is blocked in `read` cannot be called back, and would take the next bytes out of the pipe just before the process ends.
So the input is polled, and read only when it has something. After a signal it reads on for half a second, because a producer counts what it
wrote into the pipe as delivered, and then byte by byte to the end of the line, so that the next reader of a named pipe begins with a whole one.

## Names without a slash

`quarry put f logs` wrote `default/logs` beside the bucket `logs`. Refusing every name without a slash would have broken the README's first example.
Asking the cluster needed a new request, `HEAD /v1/buckets/{bucket}`, as a key that may only append had no way to ask without writing. An existing
script test had put a file under the name of its own bucket, and so required the defect.
