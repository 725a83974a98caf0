# One ordered writer with 64 records in flight

**Problem.** One program that appends to one file in order, with at most 64 records of 1 KiB unanswered, got 18,700 a second, and NATS JetStream 23,300.
The aim was twice the first figure. Such a writer's rate is 64 divided by the time of a round, so only a shorter round helps. The Go client also had no call for
it: a `Batcher` keeps no order, so the program had to cut its own batches for `AppendAll`.

**Four ways** were built (commit 00af522, removed in 4040756). A request either is a batch of separate appends, or one append of the joined records. And either one request
of 64 is in flight, or two of 32. With two, each append carries `Quarry-If-Size`, so that one which overtakes the other is refused, and is sent again once
the other has landed. That keeps the order and applies each once, but only while the file has no other writer.

Records a second on a 32-core AMD EPYC, in three alternating runs of 2 s, each file read back and verified. "New" is a build with the new commit path and the new transport between nodes.

| | servers of eca90d5 | new servers |
|---|---|---|
| a batch of 64 appends | 11,677, 11,341, 11,533 | 13,064, 12,730, 12,182 |
| two batches of 32 | 12,504, 11,131, 13,090 | 13,590, 12,140, 11,816 |
| **one append of 64 joined records** | 17,728, 15,240, 16,719 | 19,696, 19,371, 18,075 |
| two appends of 32 joined records | 15,129, 15,699, 15,122 | 17,669, 17,253, 15,962 |
| `Producer`, which joins them | 19,130, 17,699, 17,751 | 19,244, 19,751, 18,523 |
| for comparison, the median of one record at a time, in ms | 2.3, 2.6, 2.7 | 2.3, 2.4, 2.3 |

This machine is slower than the one that gave 18,700, so compare within the table.

**The wrong guess** was that two requests in flight would overlap one's staging with the other's commit, and so gain. They do overlap, but the window
is then used up by two rounds at once, and each takes nearly as long as before. On the new servers 9 to 14 % of the requests also overtook, and cost a second round.

**Chosen: join the records,** in `File.Producer`. An ordered writer needs neither a key nor a version for each record, and joined records share one
receipt, one extent and one result. Order needs no condition, so other writers may share the file.

With one append under way and the rest gathering behind it, a full window would split: after each answer the first new record would leave alone, and the other
63 wait for two rounds. So a producer whose window was full waits up to half a millisecond for it to fill again. This was foreseen, not measured.

Later, with `quarry bench writer --in-flight 64` for 3 s, alternately on another such machine:

| | servers of eca90d5 | servers of 14645fe |
|---|---|---|
| `--separate`: a batch of 64 appends | 12,137, 14,580, 13,656 | 15,664, 14,714, 13,905 |
| `Producer` | 19,585, 21,496, 18,736 | 22,936, 20,333, 19,414 |

**The aim is missed: 1.5 to 1.7 times, not twice.** That compares the medians of the producer on the new servers and of a batch on the old. Nearly all of it is the joining, which a program could
always have done by hand; separate appends gained only 1.1 times. On the first machine a round of one record took 2.3 ms, which would allow 27,800 a second. A round of 64 KiB took 3.1 ms,
and where that difference goes was not found out.
