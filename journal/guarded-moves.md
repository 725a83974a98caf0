# Moves of growing logs

**The problem.** Quarry serves a range under an earlier ETag, so that `aws s3 cp` of a live log can finish. `aws s3 mv` makes the same requests and then deletes the source:
it lost 6 of 49 lines, and exited with 0. S3 would have stopped it with 412.

| option | verdict |
|---|---|
| Answer 412, as S3 does | No large live log could be downloaded |
| Remember the read in the gateway | A balancer sends the delete to another |
| A note in the file's entry | Every append would encode it again. And after a rotation the delete hits the successor, which has no note |
| A note in the name's binding | **Chosen.** Every delete and every lookup passes there first, and no append writes it |

**What it costs.** One commit for each range that is served from an earlier version, and none if the key may not delete. A lookup brings the name's notes along, so other reads commit nothing.

**Ending a note.** Nobody sees a whole download, only ranges through any gateways. So the range that reaches the end of the present version, under its ETag, counts for all of it: if the log grows before
an earlier range is served, that range makes a new note. A look at the tail without an ETag does not count. The note is ended before the bytes are sent, or the tool's delete could overtake that.

Skipping the commit if the key has a note already looked free, but a second reader could then end that note behind the first one's back. So each note gets a new serial, and only a reader whose lookup met that serial can end it.

**Beyond it.** A tool that sends no ETag, or lines that come between the last read and the delete, are lost in S3 too. The server sees a read and a delete that anyone might make.

With an append every 20 ms, one run each:

| tool | 30 MiB | 1 KB |
|---|---|---|
| `aws s3 mv` 1.45, to another key | exits with 1, and loses none of 108 lines. At rest, a second run succeeds | exits with 0, and loses 1 of 57 |
| `aws s3 cp` 1.45, to a local file | succeeds | succeeds |
| `aws s3 mv` 2.9, which sends no ETag | exits with 0, and loses 16 of 76 | 1 of 67 |
| `rclone moveto` | exits with 0, and loses 9 of 25 | 1 of 4 |

Noting every copy of a file that has been appended to would stop those too. It would also refuse, for a day, the cleanup of any log that the same key has once copied, which S3 allows.

## Tools that name no ETag

That last objection fell to a shorter life and a narrower test. A note now says how much of which content a key was served, and lasts an hour. It refuses a delete only if the name leads to appended bytes beyond that.

| option | verdict |
|---|---|
| Note only files that have been appended to | It misses an object that was put, and gets its first append during the move |
| Keep the notes of other files in the gateway's or the leader's memory | No commit, but a second mechanism, which a balancer or an election defeats |
| Note every read, and wait for the commit | Each first read of a media file would wait for two disks |
| Note every read, and wait only for a file that has grown | **Chosen.** For another file, its first append and the delete would both have to overtake the note |

Ranges that stop short of the end are the hard case: a tool that has listed an earlier size looks like a program that reads a header. Tools use ranges only beyond S3's smallest part, so under 5 MiB such a read counts as a look at the size that it found.
A read of the last bytes leaves no note. The notes of a name's 65th and further keys are merged into one that refuses any key's delete of a grown file, so no download is refused for them.
