# No order between connections

## The problem

87df9c45 promised that a client which does not wait has its writes to a name carried out in order, on any connections. TCP has no such order, so the gateway guessed it
([the order of requests](order-of-requests.md)): every write took a turn in a line of its address, and looked at other sockets for bytes that might be earlier.
Each counterexample added a guess. In the end the guesses harmed clients that do wait:

- A saturated gateway got a few short pipelines, and no fault. Puts of clients that wait, to names of their own, took up to 36.9 s.
- An outside check lost 79 of 906 appends whose clients had hung up (seed 748053). That part is not traced, but the same seed loses none without the turns.

## Options

| option | verdict |
|---|---|
| Another bound on the waits | Not tried. Earlier bounds had made the known issue `unawaited-order-has-bounds` |
| No order at all | ffmpeg reads no answer, so old playlists would stay and deletes would pass their puts |
| **An order only for requests with ffmpeg's headers** | Chosen. It sends one request after the other, so the order of its connections is the order of its writes |

## What it gains

The load above, on two cores for the cluster and its clients together, one run each on a shared machine:

| | before | after |
|---|--:|--:|
| appends a second | 2,312 | 7,629 |
| longest put of a waiting client | 36.9 s | 0.44 s |
| puts in 40 s | 236 | 2,190 |

About 1,800 lines of the product went, and 950 came. Gone are the lines, the appends' queue (`convoy.go`), the joint accepting of both ports, and the kernel's time stamp
on each read. A write no longer polls the listeners, nor peeks at its socket to see whether it is followed. These parts were not measured apart.

## What stayed, and why

- **Held answers** (`httpserver/pipeline.go`). They keep a client's kernel from dropping its unsent writes, and need no other connection.
- **Following a stamp** (`httpserver/stamps.go`). Without it, the second of two puts that lay in one paused socket is refused for the first. Following any earlier write of the connection,
  without names, would be shorter. On paper it either undoes a rival's write or, on a busy gateway, never applies. Only requests that lay unread, and ffmpeg's, take its lock.
- **The listener's backlog at a stop,** which may hold writes whose clients have left.

## Recordings

A write's place is its connection's, and it waits only for earlier places. That rules out the cycles for which the turns needed timeouts. Two guesses remain, and cost only ffmpeg time:
a connection that has sent no head after two seconds is passed, and a pipeline that has been silent for half a second has nothing on its way.

Sixteen real ffmpegs at one address (HLS and DASH, with and without `-http_persistent`, half of them at full speed) all ended with the files that they write to a folder, in both of two runs.
So did those of the old program.

### A refused segment

With a full quota, the playlist was replaced by one whose segments were all missing.

| option | verdict |
|---|---|
| **Refuse every playlist that lists a refused segment** | Chosen. An `event` playlist lists it for ever, so it stands still until somebody puts a file of that name |
| `#EXT-X-GAP` with the segment's own address | A player that ignores the tag may get an older recording's segment of that name |
| `#EXT-X-GAP` with `gap` or `gap.mp4` as the address | Tried. ffmpeg 5.1 rejects the whole playlist, as the extension does not fit the other segments |
| Leave it out, with `#EXT-X-DISCONTINUITY` | Built for all but short windows (0d8b944f), and deleted again |

The edited playlist played well, but its put was answered with 2xx for bytes that nobody had sent. Quarry must never store other bytes than it was sent: digests, ETags, backups and every check of a history
rest on that, and a recorder is known only by a header that any program may send. A refusal costs time, and can be seen and mended. So its message and a line in the log name the segment.

The mending put may come through another gateway, so a playlist that lists a refused name asks the shard for it. That is one lookup for each playlist, as it stops at the first that is missing and forgets those that it finds.
That the name exists is not enough, since a recorder that is started again uses the names of its last run. The file must have changed since the refused put arrived, by the cluster's clock.
That also covers a put that got 503 and took effect. A name beyond the recorder's key is not looked up, or the playlist's status would tell whether it has been written.

Deletes wait while the playlist is refused, or they would take the last good one's segments. At first they were refused after five minutes, and their segments stayed for good.
That could end a recording: with real ffmpeg, a window of 1.5 MB and a quota of 2.7 MB, the kept segments left no room for a whole new window, so no playlist was stored in the 80 s that it ran, and none could have been.
And one refusal in a window of an hour would leave 55 minutes of segments behind. So a delete now goes ahead after five minutes. The price: a sliding playlist that is so stale may list segments that are gone.

A DASH manifest names its segments by a pattern and a timeline. It is refused while segments are, and is not edited afterwards.
