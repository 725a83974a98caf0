# Scans, deletion and expiry give way to appends

## The backlog that never emptied

After long loads the benchmark twice waited 90 s in vain for an empty repack backlog. It happens at 4,000 appends a second
for three minutes too, and the samples show how: the backlog fell to 3,000 files in the 30 s after the last write, and then
stayed between 1,500 and 5,400, with nobody writing. The benchmark was still deleting settled files. Each slab that passed half
dead had its survivors queued, and they were copied a minute before they were deleted themselves.

Files that were written together go together, in any archive. So a mostly dead slab is now watched for 30 s, and watched
again, up to eight times, as long as it loses an eighth of what it has left. A slab that has come to rest is emptied as soon
as before, because its files no longer wait their 30 s in the queue. In the same run the backlog was empty 30 s after the
load, and bytes repacked per byte fell from 1.45 to 1.38. *The price:* a slab that keeps shrinking holds its dead space for
four minutes longer.

## A million files expire

`quarry bench expiry` is new. Reading the code for it showed three costs, and its first profile a fourth:

- A sweep took 512 files in one commit, each with two reads from Pebble, and the next came 10 ms later. It takes 64 now,
  and the shard then rests six times as long as the commit took. A shard that stays behind gets one more sweep a commit every
  two minutes, so garbage cannot win.
- Each sweep looked for expired files from the start of their queue, over the deleted keys of all before: quadratic until a
  compaction. The shard now remembers where it stopped.
- Releasing a slab deleted the records of up to 4,096 tenants in that commit, for up to 1,024 slabs. Sweeps do that now.
- Asking how late the repacks are took 10 % of the meta nodes' CPU: the deleted keys of a million repacks lay at the head
  of that queue. Its start is now moved up once a second.

A file whose fixed expiry was always moved to less than 30 s ahead was never repacked, being always about to expire. A file
that outlives one postponement now gets no second.

**Not done:** a partial truncation, and a move of the horizon, still walk their extents in one commit. The holds must be
raised in the commit that moves the expiry. A truncation could leave its pages to sweeps as a delete does, but the entry
counts its extents and staged bytes, and cannot know the new counts without the walk.
