package chunks

import (
	"context"
	"errors"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/codec"
	"fernhill.example/quarry/internal/storage/store"
)

// Bytes are called lost only if no store can have them. Any store may have a copy that the record no longer lists,
// on its present folder or on a disk that is not mounted. So all stores must answer, and each must know
// of no other folder. Nothing remembers the verdict: bytes are read again as soon as a copy is put back.

// Fate is what an [Inquest] finds out about some bytes.
type Fate int

// The fates.
const (
	// Unknown bytes cannot be read now, but may be later.
	Unknown Fate = iota
	Intact
	Lost
)

// Place identifies the stored bytes of an extent.
type Place struct {
	slab                 uint64
	offset, skip, length int64
}

// PlaceOf returns an extent's Place.
func PlaceOf(x *entry.Extent) Place {
	return Place{x.GetChunk().GetSlab(), x.GetChunk().GetOffset(), x.Skip, x.Length}
}

// Inquest is the knowledge that a slab has no copies but those that its record lists. A nil one finds every fate Unknown.
type Inquest struct {
	client *Client
	slab   uint64
	copies []*catalog.Copy
}

func isDoubtful(n *roster.Node) bool { return !n.Serving() || n.Emptied }

// DoubtfulStores returns the stores that keep any loss from being certain: those that do not answer, or may have another folder.
func (c *Client) DoubtfulStores(ctx context.Context) []string {
	const noSlab = 0
	return c.mayHaveOtherCopies(ctx, noSlab, nil)
}

// Inquire asks all stores for a slab's copies. It returns nil unless they rule out any that is not listed.
func (c *Client) Inquire(ctx context.Context, id uint64) *Inquest {
	if slices.ContainsFunc(c.meta.Roster().WithRole(config.Store), isDoubtful) {
		return nil // So an outage costs no further message.
	}
	ctx, cancel := c.rt.WithTimeout(ctx, homeTimeout)
	defer cancel()
	copies, listErr := c.listedCopies(ctx, id)
	if _, err := c.meta.RefreshRoster(ctx); err != nil || listErr != nil || len(c.mayHaveOtherCopies(ctx, id, copies)) > 0 {
		return nil
	}
	return &Inquest{c, id, copies}
}

func (c *Client) mayHaveOtherCopies(ctx context.Context, id uint64, listed []*catalog.Copy) []string {
	ctx, cancel := c.rt.WithTimeout(ctx, searchTimeout)
	defer cancel()
	stores := c.meta.Roster().WithRole(config.Store)
	names := make([]string, len(stores))
	task.Each(c.rt, len(stores), len(stores), func(i int) {
		unlisted := func(info *store.CopyInfo) bool {
			return !slices.ContainsFunc(listed, (&catalog.Copy{Store: stores[i].Name, Id: info.GetId().GetCopy()}).EqualVT)
		}
		if isDoubtful(stores[i]) {
			names[i] = stores[i].Name
		} else if infos, err := c.stores.FindConclusively(ctx, stores[i].Target(), id); err != nil || slices.ContainsFunc(infos, unlisted) {
			names[i] = stores[i].Name
		}
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// listedCopies returns none for a slab without a record.
func (c *Client) listedCopies(ctx context.Context, id uint64) ([]*catalog.Copy, error) {
	copies, err := c.lookUp(ctx, id)
	if errors.Is(err, ErrGone) || errors.Is(err, errForgotten) {
		return nil, nil
	}
	return copies, err
}

// Vanished reports whether the slab has neither a record nor a copy. That is a loss only if a file is then seen to need it still.
func (q *Inquest) Vanished() bool { return q != nil && len(q.copies) == 0 }

// FateOf reads an extent, and then its primer, up to the first frame that is not intact.
func (q *Inquest) FateOf(ctx context.Context, x *entry.Extent) Fate {
	if q == nil {
		return Unknown
	}
	from, to := pieceAt(x.Chunk, x.Skip).StoredFrom, min(pieceAt(x.Chunk, x.Skip+x.Length-1).StoredTo, x.Chunk.Length)
	buffer := q.client.buffers.Get(int(to - from))
	defer q.client.buffers.Put(buffer)
	for _, frame := range appendFrames(nil, []Part{{&entry.Extent{Chunk: x.Chunk, Skip: from, Length: to - from}, *buffer}}) {
		if fate := q.fatesOf(ctx, frame)[0]; fate != Intact {
			return fate
		}
	}
	if place, primed := codec.PrimerOf(x.Chunk, *buffer); primed {
		return q.FateOf(ctx, primerExtent(q.slab, place))
	}
	return Intact
}

// fatesOf takes parts of one frame each, and fills those that are intact.
func (q *Inquest) fatesOf(ctx context.Context, frames []Part) []Fate {
	fates := make([]Fate, len(frames))
	if q == nil || q.Vanished() {
		return fates
	}
	task.Each(q.client.rt, len(frames), requestsAtOnce, func(i int) { fates[i] = q.readAllCopies(ctx, frames[i]) })
	if slices.Contains(fates, Lost) { // The copies may have been moved meanwhile.
		if now, _ := q.client.lookUpBriefly(ctx, q.slab); !slices.EqualFunc(now, q.copies, (*catalog.Copy).EqualVT) {
			clear(fates)
		}
	}
	return fates
}

// readAllCopies counts only what stores say for certain: that they lack a frame, or what its bytes are. A disk's error may pass.
func (q *Inquest) readAllCopies(ctx context.Context, frame Part) Fate {
	c, code := q.client, frame.Chunk.Code
	if len(q.copies) != code.Width() {
		return Unknown
	}
	offset, length, _ := frame.frames()
	fill := func(blocks [][]byte) bool {
		return slices.ContainsFunc(blocks, func(block []byte) bool { return block != nil && frame.fill(block) })
	}
	if code.Striped() {
		stripe := c.coder.Stripe(code, q.slab)
		cut := frame.cuts(stripe)[0]
		offset, length, fill = cut.Offset, cut.Length, func(blocks [][]byte) bool { return stripe.Fill(frame.Into, cut, blocks) }
	}
	ctx, cancel := c.rt.WithTimeout(ctx, silentAfter(int(length)))
	defer cancel()
	blocks, certain := make([][]byte, len(q.copies)), make([]bool, len(q.copies))
	task.Each(c.rt, len(q.copies), len(q.copies), func(i int) {
		held := q.copies[i]
		request := &store.ReadRequest{Id: &store.CopyID{Slab: q.slab, Copy: held.Id}, Offsets: []int64{offset}, Lengths: []int64{length}, Conclusive: true}
		answer, err := c.readOn(ctx, held.Store, request)
		defer answer.Release()
		blocks[i], certain[i] = slices.Clone(answer.Frames), err == nil || errors.Is(err, store.ErrMissing)
	})
	switch {
	case fill(blocks):
		return Intact
	case slices.Contains(certain, false):
		return Unknown
	}
	return Lost
}

// dropLost takes frames that have had requests of their own in vain, and returns those that are worth another.
func (c *Client) dropLost(ctx context.Context, frames []Part, failure *ReadError) (hopeful []Part) {
	slices.SortStableFunc(frames, func(a, b Part) int { return compareChunks(a.Chunk, b.Chunk) })
	for len(frames) > 0 {
		id, count := frames[0].Chunk.Slab, 1
		for count < len(frames) && frames[count].Chunk.Slab == id {
			count++
		}
		for i, fate := range c.Inquire(ctx, id).fatesOf(ctx, frames[:count]) {
			if fate == Lost {
				failure.addAll(frames[i:i+1], LostIn(id))
			} else {
				hopeful = append(hopeful, frames[i])
			}
		}
		frames = frames[count:]
	}
	return hopeful
}
