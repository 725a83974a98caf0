package chunks

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/codec"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/slab"
)

// A primed record can be decoded only with its primer (codec/primer.go). So a slab gets each primer ahead of the first record that
// needs it, and whatever judges a record's bytes judges its primer's too. No hold counts a primer: it comes and goes with its slab.

// cachedPrimers take about 40 kB each.
const cachedPrimers = 512

// addPrimers puts the primers that a slab lacks ahead of some records, and tells each record where its own lies. It also returns where the records begin.
// The primers count as written from then on, because a slab is left after any attempt on it that does not succeed.
func (s *openSlab) addPrimers(records []*Record) (all []*Record, end int64) {
	var last *codec.Primer
	offset, end := uint32(0), s.length
	for _, r := range records {
		if r.Primer == nil {
			continue
		}
		if r.Primer != last {
			var known bool
			if offset, known = s.primers[r.Primer.Hash]; !known {
				offset, end = uint32(end), end+slab.StoredLength(int64(len(r.Primer.Stored)))
				s.primers[r.Primer.Hash], all = offset, append(all, &Record{Payload: Payload{Stored: r.Primer.Stored}})
				s.client.primers.Add(r.Primer.Hash, r.Primer)
			}
			last = r.Primer
		}
		codec.SetPrimerOffset(r.Stored, offset)
	}
	if all == nil {
		return records, end
	}
	return append(all, records...), end
}

const _ = uint32(2 * placement.LongestSlab) // Asserts that a primer's offset fits.

// primerExtent returns a primer as if a file had it. Its hash stands in for the MACs.
func primerExtent(id uint64, place codec.PrimerPlace) *entry.Extent {
	return &entry.Extent{Length: place.Length, Chunk: &entry.Chunk{Slab: id, Offset: place.Offset, Length: place.Length, Staged: true, Macs: place.Hash[:]}}
}

func isPrimer(chunk *entry.Chunk) bool { return len(chunk.Macs) == codec.PrimerHashBytes }

const _ = uint(macKeyBytes + macBytes - codec.PrimerHashBytes - 1) // Asserts that any other chunk has more.

// PrimerOf returns the bytes that an extent needs besides its own, or nil. It may have to read the extent for that.
func (c *Client) PrimerOf(ctx context.Context, x *entry.Extent) (*entry.Extent, error) {
	if !codec.MayBePrimed(x.Chunk) {
		return nil, nil
	}
	stored, err := c.readWhole(ctx, x.Chunk)
	if place, primed := codec.PrimerOf(x.Chunk, stored); primed {
		return primerExtent(x.Chunk.Slab, place), nil
	}
	return nil, err
}

// readWhole returns a chunk's stored bytes.
func (c *Client) readWhole(ctx context.Context, chunk *entry.Chunk) ([]byte, error) {
	var failure ReadError
	stored := make([]byte, chunk.Length)
	if c.readStored(ctx, []Part{{&entry.Extent{Chunk: chunk, Length: chunk.Length}, stored}}, &failure); failure.Cause != nil {
		return nil, failure.Cause
	}
	return stored, nil
}

// wantedPrimer is one that is not cached.
type wantedPrimer struct {
	slab uint64
	codec.PrimerPlace
}

// findPrimers gives blocks, which have been fetched and authenticated, the primers that are cached. It returns the others by their primers.
func (c *Client) findPrimers(blocks []*block) (ready []*block, waiting [][]*block) {
	var last *codec.Primer
	groups := map[wantedPrimer]int{}
	ready = slices.DeleteFunc(blocks, func(b *block) bool {
		place, primed := codec.PrimerOf(b.chunk, b.stored)
		if !primed {
			return false
		} else if last == nil || last.Hash != place.Hash {
			last, _ = c.primers.Get(place.Hash)
		}
		if b.primer = last; last != nil {
			return false
		}
		wanted := wantedPrimer{b.chunk.Slab, place}
		group, known := groups[wanted]
		if !known {
			group, groups[wanted], waiting = len(waiting), len(waiting), append(waiting, nil)
		}
		waiting[group] = append(waiting[group], b)
		return true
	})
	return ready, waiting
}

// decodeWaiting fetches the primer of each group of blocks, and decodes them. So it has only a few primers in memory at a time.
func (c *Client) decodeWaiting(ctx context.Context, groups [][]*block) {
	task.Each(c.rt, len(groups), c.requestsAtOnce, func(i int) {
		first := groups[i][0]
		place, _ := codec.PrimerOf(first.chunk, first.stored)
		primer, err := c.fetchPrimer(ctx, first.chunk.Slab, place)
		for _, b := range groups[i] {
			if b.err = err; err == nil {
				b.decode(primer)
			}
		}
	})
}

// fetchPrimer takes the same primer from another slab too, if some read has met it there meanwhile.
func (c *Client) fetchPrimer(ctx context.Context, id uint64, place codec.PrimerPlace) (*codec.Primer, error) {
	if primer, cached := c.primers.Get(place.Hash); cached {
		return primer, nil
	}
	stored, readErr := c.readWhole(ctx, primerExtent(id, place).Chunk)
	if primer, cached := c.primers.Get(place.Hash); cached {
		return primer, nil
	} else if readErr != nil {
		return nil, readErr
	}
	primer, err := codec.LoadPrimer(stored)
	if err == nil {
		c.primers.Add(place.Hash, primer)
	}
	return primer, err
}
