# The feed of a prefix

**The problem.** Searches, `tail -F` and the console's Live each found their files by listings, and a listing shows only the present, a page at a time.

- A search listed `web.log`, and opened that name after a rotation. It ended with `done`, and had not read the log.
- Live on a file skipped a whole log if two rotations fell between two looks. Live on a folder dropped the end of a log that was moved to another.
- `tail -F` on 216,000 files listed them all again and again, and queued a new file behind a request for each old one.

## What the shards keep

Only the last way was built. The others were judged from the code.

| way | why not |
|---|---|
| the [backups' feed](change-feed.md), filtered by prefix | Each cursor is a command in each shard, and makes the next append to each file write a note. At five cursors a second that is most appends. It also has ids, and no names that are gone |
| all in memory | A leader's failure would make every running search incomplete |
| all stored | A write for each append |
| places by time, for short cursors | An idle shard's time is old, and a new leader's clock may be behind. Either needs a margin, which is a guess |
| **lost names stored, and other changes in memory** | |

The split follows from one observation: a listing can find everything again, except a name that has ended. A walk can miss a file only if that loses a name, so a search needs nothing else.
It costs a write of about 80 bytes for each deletion, expiry and rename, beside the one for its ending. The backups' feed had avoided that.

The memory is filled at the write-back, and only while someone asks. Otherwise it costs a shard one uncontended lock for each write-back.
Its places are log indexes, so a cursor means the same at each replica, and a new leader knows whether it has all since.

## Who keeps the positions

A gateway that streamed a prefix's lines would make the clients thinnest. But after its failure the next one needs each file's offset, and only the client has those.
So the gateway is stateless, and says what has changed. A client keeps an offset for each id, and finds a file that has moved by that id, within its key's rights.
The client also does the listing when told to. A cluster before version 11 is then no special case: it always says so.

`tail -F` keeps its 256 streams, since they deliver in milliseconds, and so mostly before a deletion.

## The search

After each page it reads the departures, and moves those files to their present names. One that is now behind the walk is a stray, is searched next, and is in the cursor until then.
Doing this only at the end would have searched each rotated log twice, or needed the ids of all searched files in the cursor.
A file that moves from behind the walk to ahead of it, as `log.1` does to `log.2`, stays in the cursor as met. *Wrong guess,* found before it ran: that any file which has lost a name behind the walk has been met.
It may have been linked there after the walk had passed. So the shard says whether the file's one name descends from the lost one, and in any other case it is searched again.
If a listed file is gone, the one that has its name now is searched in its place, as a name that is replaced by uploads must not drop out. The model found that this can meet a file twice, once in 548 seeds. That was left.
A listed file that is gone also makes the search list the later names again, as it would from a cursor. Without that, a log that was compressed and deleted meanwhile gave no match, and `done`.

## Names from before a key

A bucket's name can be used again, so a limited key must not read the feed from before its time. *Wrong guess:* to compare each departure's time with the key's, and answer `gap` in its place.
Keys are dated by the second, so a script's new key read a deleted bucket's names. And any later key spelt them out, by asking which prefixes had a gap.
A cursor now has a seal that only gateways can make, and from any but its own the key gets `gap`, whatever the prefix. The price is that a search cannot pass to another limited key and still end with `done`.

## What is still a guess

The console takes a new `a.log.1.gz` for the copy of a vanished `a.log` by its name, if it is no older than that log's last write, and says so whenever it shows lines from it that it had lacked.
It tells a truncation to above zero from a log that was begun anew by the first line. Both only decide what stays on the screen.

## Speed

On four cores of a busy machine, in the shape of `quarry up`. The follower's figures are of one run each, against 87df9c45, and the searches' of three alternating runs, against the commit before.

| | before | after |
|---|--:|--:|
| cores for an idle `tail -F -n 0` of 54,000 files, with the whole cluster; without it 0.05 to 0.07 | 3.46 | 0.14 |
| a new file's first line there, s | 1.7 to 4.8 | within the 0.2 between two questions |
| a search of one small file, ms | 2.5 to 3.3 | **4.6 to 6.4** |
| a search of 20,000 small files, s | 1.48 to 1.61 | 1.49 to **1.89** |

A search asks all shards once more at its start, and once more for each page. Two runs each on a busy machine showed no cost beyond their noise: the meta nodes took 2.3 and 2.9 s of CPU to delete 20,000 files, and 3.7 and 2.6 in 87df9c45.
At 15,000 appends a second they used 1.56 and 1.64 cores while another prefix was followed, and 1.54 and 1.74 without.

In one run of 46 s, six logs were rotated every few lines, half the time into another folder, while the follower was suspended for 5 s, one meta node for 8 s, and another was killed.
Of 4,480 lines, `tail -F` printed each once, and the command of 87df9c45 beside it 2,590. Beside that, 123 searches of 1,540 files each found all of 40 files that were being renamed without pause, each once.
