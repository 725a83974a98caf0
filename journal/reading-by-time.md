# Reading by time

**The problem.** A swap gave its whole range the newest write time in it. One repacked extent could hold hours of a log, so `since` left out little, and `until` nothing.
Finding five minutes meant reading the day. The aim was a second's precision, at no cost to an append and at most 16 bytes of metadata an extent.

## Where the times lie

| option | cost, by arithmetic | |
|---|---|---|
| All seconds in the metadata | 3 bytes a file and second: 3 MB a second on every replica set for a million busy files, kept as long as the files | no |
| Cut extents at each second | a piece a second, against a bound of one a MiB | no |
| An index as a chunk of its own | a second reference in each extent, which holds, pins, audits, evacuation and rescue would all have to know | no |
| An index as the last bytes of the chunk | 8 to 16 bytes of metadata. Stores, repair and stripes see a longer chunk, and holds count the index as framing | chosen |

An appended extent already has its commit time, so neither a row nor a staged extent has grown.

## Overwrites

An overwritten byte keeps its time, so that times never fall and a period is one range. But an overwrite can release the chunk whose index has them, and a shard cannot read an index.

- *Keep the old chunk alive for its index.* That is the second reference again.
- *Give the new extent the old chunk's first and last second.* Simple, but a period that ends in an overwritten line would widen by hours.
- *Have the gateway look the times up before each overwrite.* That costs every overwrite a lookup, also that of a recording's header.
- **Chosen: the shard asks when it must.** It takes the times from the metadata where that has them. Otherwise it answers `TIMES_WANTED`, and the second commit brings them.
  They stay valid until the file shrinks, which `Entry.cut_version` tells, so concurrent overwrites do not spoil each other's.

The same field carries a restore's times, and those of an S3 copy onto itself. The gateway so never writes an index: a repack moves long times out of the metadata.
The price is a bound of 4 MiB for the times of one command, beyond which neighbouring seconds are joined.

## Old extents

An old repacked extent looks like a new large append, and an old overwrite like a staged append. A mark on each new extent would cost every append. So a shard notes when the first
lease of the new program came, and widens earlier extents to the file's creation. Staged extents of a file that was only appended to stay exact.

## Speed

`quarry bench period` on three cores of a busy Xeon, with 4+2 stripes in memory, one run each. The log is imported with a day's times, and every byte that is read is checked.

| log | first byte, ms: p50, worst | answer | fetched beyond the compressed answer, on average |
|---|---|---|---|
| 500 MB | 3.0, 4.8 | 0.35 MB | 0.2 MB |
| 10 GB | 4.8, 11.3 | 6.9 MB | 0.7 MB |

Not timed: the second commit of an overwrite, and what the indexes cost the repacker. The 16 bytes are exceeded by an overwrite or a restore until its repack,
and for good, by about 12, in a part of an upload that was repacked before its completion.

## What failed

- *Nanoseconds for staged extents, seconds for the rest.* An overwrite inside a record, or a large append of which one chunk was repacked, could then be cut in two. Now every period is whole seconds,
  and a repack changes no answer. The simulation can so compare answers exactly.
- *A write into a hole takes the time of the next written byte, even if a repack has filled the hole.* After a truncation into that hole its rest had an earlier time than the bytes before it,
  and the bisection skipped them. A test against a model of each byte found it. A filled hole now hands on its own second.
- *Leaving an index out if it is no longer than its hull.* Two short runs can encode as short as one long one. The same test found that.
- *Giving a search only the period's layout.* A line that began before the period was read as zeros. A search fetches the whole layout.
