# The shape of a stripe

**The problem.** A slab is written by appends, is cut to the length that was committed, and has the chunks of refused or
aborted repacks punched out of it, even while repacking is paused. Each of those changes bytes after they were written.
Parity that covers such bytes goes stale, and stale parity gives a wrong answer that passes every store's own checks.

**The options.** Only the last was built; the others fell on paper.

- *Fixed rows over the slab's address space,* as in RAID. The last row is partial, so each append rewrites parity in
  place, or each batch is padded to a row: with cells of 4 KiB, a lone small file takes 36 KiB. A punch inside a row
  rewrites parity too.
- *One code word for each batch of chunks.* Small files would be read from one store, and frame headers would be shared.
  But the swaps of a batch are refused one by one. A refused chunk could then not be punched out without new parity, and
  would stay an orphan until the repacker had moved its neighbours.
- *Encoding a sealed slab of three copies in place,* with no swap. It needs a second protocol for changing a slab under its
  readers, and cold and hot files would first have to be sorted into slabs by a repack anyway.
- **One code word for each chunk, at the same offset in every copy.** A copy is an ordinary run of frames, and all nine
  have the same length and gaps. Fence, seal, punch, verify, survey, move and delete needed no change, and no parity ever
  covers two chunks.

**What it costs.** Each fragment has an 8-byte header, so a file takes 1.5 times its size and about 76 bytes: 1.57 at
1 KiB (measured), and by arithmetic 1.6 at 770 bytes and 2.25 at 100, where copies take 3.24. Small files share a striped
slab, but not a code word, so reading one asks six stores instead of one.

**Fragments are runs, not interleaved cells.** A read of 1 MiB from a full chunk goes to one or two stores, as a hot read
does, and decodes nothing. With a store down, a sixth of a file is fetched six times over: 1.83 times the traffic.

**A fragment's number is in its copy's id, and in its frames' checksums.** Frames were tied to slab and offset, which all
fragments share: one in another's place would have passed, and a range read has no chunk checksum behind it.

## Which code, and when

- A rack may hold as many fragments as there is parity, and no more, also in repair. So two racks get three copies, however
  many stores they have. A cluster of a single rack counts its stores: nothing outlives that rack anyway.
- The code follows the stores that are *up*. Waiting for a ninth store would have left a cold file's staged pieces
  unpacked. The file is noted in a queue of its own, so the backlog empties, and it moves again when a wider code fits.
- A store that is down does not narrow the stripes that exist, as a reboot would then rewrite all cold data twice. A drain
  does. Refusing such a drain was tried first; but it judged by a survey up to 30 s old, and one that slipped through
  would never have ended.

## Measured

Nine stores and the client on one machine, which other work kept at a load of 60 to 140 on 32 cores: the speeds are
noisy, and only reads made in turn (hot and cold) compare well. The store was killed after those.

    quarry up --store 9
    quarry bench cold --store-down 2m [--small-size 1KiB]

| | aim | run 1 | run 2 | run 3 | run 4 |
|---|---|---|---|---|---|
| stored per byte, one file of 537 MB | 1.6 | 1.50 | 1.50 | 1.50 | 1.50 |
| stored per byte, 10,000 files of 4 KiB (run 2: 1 KiB) | 1.6 | 1.52 | 1.57 | 1.52 | 1.52 |
| hot read, MB/s | | 635 | 320 | 403 | 455 |
| cold read against hot | 0.7 | 0.80 | 0.99 | 0.92 | 0.84 |
| with a store down, against hot with all up | 0.4 | 0.98 | 0.66 | 0.76 | 0.72 |
| the large file striped at, MB/s | | 189 | 77 | 93 | 130 |

Reads of 64 KiB fetched 85 to 149 KiB from the stores' disks (`TestColdFilesTakeHalfTheSpace`), and at most
256 KiB of compressed data (`TestNoSmallReadOfAColdFileFetchesMuch`). Encoding, with the check
that decodes it again from all of the parity, runs at 2.0 GB/s on one core (`BenchmarkStripeAndCheck`).

## What went wrong

- Repair gave up on a slab at the first bad copy for which it had no store. With nine stores and one of them dead that is
  every stripe, so rot on another store could have stayed. Found by reading; repair now goes on to the next.
- The test for that then failed all the same: one rotten parity fragment stayed for ten minutes. The scrub read only
  sealed slabs, a slab is sealed only with all its stores up, and no read ever touches parity. It now reads closed slabs too.
- One failed lane used to fail its whole round of swaps, so a repacker that could not reach one of nine stores would have
  held up hot files with the cold ones. What was written is now proposed.
- The first reader rebuilt any fragment whose store was slow, without a bound. With all stores slow that is seven times the
  traffic, just when it hurts. A process now has 16 rebuilds at a time.
- The simulation first checked racks only once the cluster had settled, and so missed a planted bug that overfills them:
  placement spreads anyway, and rebalancing mends the rest. It now checks each layout that it sees during the faults.
- A gateway went on rebuilding a fragment after repair had made it anew elsewhere: it looked a slab up again only when a
  read failed, and these succeeded. Found by reading, and shown by `TestReadsStopRebuildingOnceTheFragmentHasANewStore`.
