# Repacking a busy file once

**The problem.** A file was repacked at once when it had 512 staged extents. With appends of 1 KiB that made an extent of half a MiB, and the fourth such repack merged them all again.
So the files that get most of the bytes were compressed, checked and written twice.

**The change.** A file is now urgent at 2 MiB, which is the length from which an extent is left alone, or at 3,072 extents. That leaves a quarter of a page for what comes until the repacker looks.
It changes the state machine, so it waits for version 11.

| measured on a prototype of 87df9c45, in large batches | before | after |
|---|--:|--:|
| the repacker's CPU an append, µs | 22 | 17 |
| the stores' writes an append | | 0.22 kB less |

**The price.** A reader of a busy file meets up to four times as many staged extents, and a layout of over 512 takes a second call.

**What is left.** At 60,000 a second on a busy machine the repacker took 14 µs an append. Of that, zstd's encoder is 44 %, decoding and comparing its output 10 %, and the sources' MACs 9 %.
Merges that copy compressed blocks as they are would save an estimated 2 µs, and were not built: the repacker is within its budget of 20.
