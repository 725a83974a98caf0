# The order of requests

**The problems.** Behind haproxy's defaults, a put that was given up during a pause of 1.5 s replaced a later, acknowledged one. The gateway took
the open connection for a client that waits. And ffmpeg's deletes passed its puts, because only one-off `PUT`s of the HTTP API
[took turns](clients-that-do-not-wait.md). Seven known issues were left of a family in which each fix had added another date for a request.

## What it is now

1. **A request's arrival is one span.** It begins when the socket was last known to lack it, and ends when it was first seen. The shard judges
   the request by the beginning, and stamps the file with the end. So doubt always counts against the request that has no answer yet.
2. **An open connection vouches for its client only while the request keeps moving.** A pause of the gateway, a wait in the listener's backlog and any
   step of over a second are stalls. After 250 ms of them, a request that meets a later write gets 503.
3. **A client's writes to a name take turns,** whatever their verb and API. Each may pass the stamp of the one before it, if that one may have taken effect,
   unless an awaited write of another connection lay in the same pause. Without that exception, a put behind a pipelined append undid an acknowledged one.

The state machines did not change, so old logs replay as they did.

## Options for the open connection

| option | verdict |
|---|---|
| It never vouches | On paper: on a busy file a later append gets ahead of nearly every rename, so clients that wait would get 503 without any fault |
| It vouches for a second from the last byte | On paper: a long copy, a batch delete, and a rename over a link of 300 ms are all older than that, and so is each repeat |
| Send a 1xx answer, so that the proxy finds its client gone | Not tried. It depends on how each proxy and client treats such an answer |
| **It vouches until the request stalls** | Chosen. 64 of 64 given-up puts and deletes undid nothing: behind haproxy and nginx, with bodies up to 3 MB, the gateway paused for 1.5 or 0.45 s, or the stores or meta nodes for 1.5 s. Without a fault, 32 writers of one file on two gateways got no 503 in 17,593 requests |

Under TLS a proxy cannot send its request until the paused gateway has shaken hands, so that request looks new. It now gets the date of its handshake.

## Options for the order

| option | verdict |
|---|---|
| A delete of a free name leaves a tombstone, which drops the earlier put | On paper: it mends one pair of verbs. A rename or an append that passes its put stays wrong |
| All writes of an address to a name take turns | On paper: a hot file behind a proxy would get one append for each commit |
| **They take turns if either is not awaited, or both are the first on their connections and not both appends** | Chosen. 3,000 one-off appends landed in order, at 500 a second |

The cost, from single runs of 3 s on four cores of a busy machine: 32 clients that put one name, each time on a new connection, made 1,100 puts where they had made 1,995. A later run made 258, as they now get one for each commit.
Appends on new connections stayed at 3,300. At first each write looked at all earlier ones of its address. In one starved run of the append flood the operator's request then timed out.
That cause was not proved, but the work grew with the square of the flood, so it is now bounded.

Real ffmpeg 5.1 copied a minute of video in segments of a second, and deleted the old ones. Each wrong guess left deleted segments behind:

| guess | result | what was missing |
|---|---|---|
| A connection is a pipeline once a request is found behind another | persistent DASH: 1 of 3 runs wrong, then 0 of 10 | The backlog can begin while a put commits. So it is one after any write that was not awaited |
| ffmpeg's one-off requests have `Connection: close` | behind haproxy with one thread: 6 of 10 wrong, then 0 of 16 | Its other headers must count too. Only then does a delete wait for a connection that is still silent |
| Holding ffmpeg's first four answers does a proxy no harm | persistent, behind haproxy, at 20 times real time: 6 of 6 wrong, then 0 of 6 | The proxy waited for them, and the deletes passed the puts inside it |
| A client's kernel holds bytes back only if 32 KiB lie unread, and for 20 ms at most | on starved cores, 2 of 22 persistent runs wrong, then 0 of 135 | Probably TCP reopens its window late. A delete now waits for 8 MiB more of a busy pipeline, or until that has been silent for 250 ms |

Directly, all 60 runs of HLS and DASH were then right, and all 24 of one-off requests behind nginx with `proxy_ignore_client_abort`. Behind haproxy with four threads and at full speed,
21 of 24 stayed wrong. One thread or a pace of 50 ms a segment ends that, so haproxy seems to mix up its connections itself.

## Size

| | before | after |
|---|---|---|
| lines that date a request (`base/sender`, `base/tcp`, `age.go`, `pulse.go`, `records.go`) | 668 | 595 |
| lines for turns | 269, for one verb of one API | 508, for all |
| the whole family, with held answers, terms and the shard's part | 2,496 | 2,652 |
| dates kept for a request | 8 | 3 |
| methods of a `Sender` | 6 | 3 |
| calls to the kernel to date 2,000 appends on 50 kept connections | 4,080 | 68 |

So there are fewer concepts, but **the aim of less code was missed.** Gone are the special dates for the end of TLS, for a request with another behind it and for a one-off upload,
the second timer, and the gateway's own refusal of an upload that was passed. Two cuts were turned down. The put that yields to a later expiry (about 100 lines) is in Raft logs that must still replay.
The held answers (about 400) are all that keeps the tail of a pipeline whose client never reads.

## The root group

It has one date for a command, and was given the later of the two. So a pipelined call could bring back an old rule. It now gets the earlier.
After a pause, the second of two pipelined calls on one bucket may therefore be refused.

## Why `TestALongPipelinedUploadKeepsItsTail/6000` failed

No file was lost in the recorded failures: the test's own limits on its sending ran out. HTTP has pipelined writes carried out one after another, and a playlist must not come before its
segment. So 6,000 files take 6,000 rounds of fsyncs, which was 11 to 15 s here. One MiB holds 70 files, so a minute for each MiB was a test that a commit takes under 0.85 s.
A stalled disk fails that. The test now fails on a standstill or a missing file.

## Two gaps that a tester found

- **haproxy connects again.** Its `timeout connect` covers the TLS handshake, so in a longer pause the request came on a young connection, and undid later writes. A handshake that lay unread is now as old as the
  oldest connection of its backlog. That may refuse a request which really came later in the pause. `option abortonclose` was tried instead, and still let 2 of 120 through.
- **A batch had no names,** so it took its turn but neither followed a stamp nor left one. It now names its writes once its body is read. Ingest requests still do not.

## A flood held up the listener

On starved cores `append-flood` failed, which 01c5657 passed. Stack dumps showed about 4,000 writes queued at the mutex of their address's line, and in two of three the listener behind them. So nobody could connect.
Bounding the work under that mutex had not been enough. Now each key first queues at a gate of its own, and most reads take no mutex of the watcher. The two changes were not tried apart.
On two cores with twelve busy loops, the test failed 2 of 2 runs before and 0 of 6 after. `idle-follows` had also failed once with a dial that timed out, but never did so here.

## A batch held up every other name

CI failed `TestWritesKeepTheirOrderIfTheirClientDoesNotWait` on 8b4d9619. Alone on starved cores it passed 554 rounds, and I wrongly suspected the kernel's queues. Beside the package's other
tests, a gateway's log showed all such writes standing still. A batch counted as a write to every name. If its client had left, it waited behind any slow upload of that address and key,
and every later write waited behind it. By the code they all go on together after a minute, and I took that for the cause.

A batch now takes its turn once its names are known, and waits only for those and for other batches. `TestABatchDeleteDoesNotWaitForAnUploadOfAnotherName` fails without that.

**That was not the cause of CI's failure.** The test failed again on 003f61da, within its first three seconds and with all three objects missing. It passed 314 cold starts by itself.
Both failures came as a stage of CI began, with the load near its peak.

## The gateway's own delays changed the order

Repeating the test on starved cores never showed the fault. Putting random sleeps into the gateway (one step in 40, up to 0.7 s) and into the client (between its connect, its write and its close) did at once.
Each row is 400 runs of that test's sequence.

| delays | wrong before | after, with sleeps of up to 3 s |
|---|---|---|
| in the gateway; in the client; a paused gateway; a paused meta node, each alone | 0 | not run |
| in the gateway and in the client | 7, of which 5 had CI's three missing objects | 0, twice |
| those and a paused gateway | not run | 0 |

A write waited for an earlier connection's head only until 250 ms or 2 s *after that connection was accepted*. That time also ran while the client had not sent yet, and while the gateway checked the key.
So the delete could pass its copy. The rule now: time limits are for waiting on a client. While the gateway has an earlier request's bytes in hand, a write whose client has left waits for it.
It does not wait for a request of another key, whose queue may be long. `TestAGatewaysOwnDelaysDoNotChangeTheOrderOfWritesThatAreNotAwaited` fails in all three stories without this.
CI's two failures left no trace, so that they had this cause is inferred from the equal symptom.

A second reader found three more ways by reading:

- A body that lay whole in the socket of a client that had left counted as still arriving, and so was passed after 250 ms.
- A write whose close had not been seen yet counted as an awaited rival of its own client's earlier writes, which could then be refused.
- An ingest request no longer waited for any write, since a batch's turn had moved behind its names. It now names its files.

## Writes that gave up waiting together

**That was not all.** With those fixes the test failed once more, on a machine with a load of 280. Eight copies of it beside the package's other tests, on two cores, then showed all
such writes standing still for over 12 s in 7 runs of 18. Each write counted its own minute from its arrival, whatever it waited for. So a sequence that was held up for a minute was
let go at one moment, and raced. Now no time runs while the earlier write is itself waiting for its turn, and the minute counts from when that began.
`TestWritesThatOutwaitAStalledUploadKeepTheirOrder` failed three times of three before.

What held them up was a deadlock, which only that minute ended. A write whose client had left waited for the unread bytes of a connection that might be a pipeline. That connection's next
request entered the line behind it, and waited for it in turn. A batch delete made this likely, as it counts as a write to every name until its body is read. With only the fix above, 5 runs of 8 stood still for
the minute, and all then kept their order. Now a write does not wait for a connection whose turn lies behind its own (`TestAWriteDoesNotWaitForAConnectionThatWaitsForIt`).
This fits all three failures in CI, and the first explanation was a different bug with the same symptom.
