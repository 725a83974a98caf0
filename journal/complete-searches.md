# Making `done` and "no match" true

**The problem.** Outside tests found that a search missed logs which were rotated meanwhile, fields within shipped lines, and common times.
Reading lines in a new way also outdates the indexes on disk. Only the chosen options were built; the others were judged from the code.

## Copies

A copy is whole before its log is deleted or emptied. So any listing that begins after a loss has it.

| option | verdict |
|---|---|
| End with `search_incomplete` after any loss | A prefix with an expiry would hardly ever be searched to its end |
| Ask the feed for new files | It has those only in memory, and only while somebody follows |
| Guess copies by their names | logrotate can give them any |
| **List again behind the lost file, and once more at the end for the files not yet met** | Chosen. The first needs nothing in a cursor. The second needs the ids of the met files, so it works within one answer |

The model found two wrong guesses. A file that has lost a name behind the walk need not have been met, as it may be a copy that was made there.
And a renamed file's version comes from the feed, which is read after the listing, so an emptying in between went unseen. A page now ends at such a file too.
Random rotations never showed three planted bugs, because each loss causes a second look that hides the others. One rotation before each message of a search shows them all.

The newest lines' cursor has a census: a sum over the first round's files, and each shard's last id. Times would need a margin for clocks.
It lies in the cursor's old list of numbers, so the last release's gateways pass it on.

## Indexes of the first edition

| option | verdict |
|---|---|
| Ignore their times and fields | `--newest` would read all old logs |
| Trust them unless a block has untimed lines | A line with a duration named `time` has a wrong time there, and looks sound |
| **Let a block's words say whether it can have such a line** | Chosen. It takes a probe where the metadata was enough, and 18 names of zones add up to a fifth in false hits |

*Wrong guess:* that a new repacker could build the new index and only withhold its number before the finish. [Old gateways believed it](bugs/new-index-hides-lines-from-old-gateways.md).

## Cost

The gateway's CPU time in ms for one search of 64 MiB, or 97 in Loki's envelopes. Each is two runs of four searches, on three cores of a very busy machine, so differences under a third are noise.

| search | before | after | after, with a first-edition index |
|---|--:|--:|--:|
| no index: a literal | 140, 165 | 175, 160 | |
| no index: a pattern without a literal | 390, 443 | 513, 455 | |
| no index: a field | 193, 270 | 313, 315 | |
| no index: `-v` | 270, 340 | 348, 340 | |
| no index: the newest 100 | 518, 573 | 693, 630 | |
| index: an absent id | 3, 5 | 5, 5 | 3, 5 |
| index: an absent field | 3, 5 | 5, 5 | 13, 13 |
| index: an absent field, in envelopes | 10, 10 | 8, 8 | **368, 378** |
| index: ten seconds by event | 8, 10 | 10, 8 | **35, 55** |
| index: the newest 100 | 8, 13 | 15, 10 | **123, 160** |
| 3,000 small files | 380, 360 | 505, 435 | |
| one small file | 2.5, 2.4 | 2.8, 2.2 | |

A requested repack renews an index, and brought the bold figures back to those before.
Counting the matcher's steps at each candidate cost a tenth of its speed, and is in the figures above. Counting once in 4 KiB is within the noise of `BenchmarkLines` and `BenchmarkEnvelopes`.
