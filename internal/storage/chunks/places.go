package chunks

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/health"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

var (
	errForgotten = errors.New("the slab's home shard has forgotten it")
	errMoved     = errors.New("its copies have moved")
)

// placesInUse is where one try at a read believes a slab's copies to be.
type placesInUse struct {
	client  *Client
	chunk   *entry.Chunk
	copies  []*catalog.Copy
	abandon context.CancelCauseFunc
	doubted atomic.Bool
	// onLink may be nil.
	onLink *health.Turn
}

// doubt is for a read that has no copy left to ask. While it waits, the slab is looked up again and again,
// and the read is abandoned with errMoved once there is a copy that it does not know of.
func (p *placesInUse) doubt(ctx context.Context) {
	if p.doubted.Swap(true) {
		return
	}
	p.onLink.Leave()
	c := p.client
	isNew := func(held *catalog.Copy) bool {
		return held.Store != "" && !slices.ContainsFunc(p.copies, func(known *catalog.Copy) bool { return known.Store == held.Store && known.Id == held.Id })
	}
	c.rt.Go(func() {
		const sharedFor = 250 * time.Millisecond // The reads that wait for one slab share a look.
		for backoff := (task.Backoff{First: 20 * time.Millisecond, Longest: time.Second}); backoff.Sleep(ctx, c.rt); {
			copies, known := c.places.Get(p.chunk.Slab)
			if !slices.ContainsFunc(copies, isNew) && (!known || c.due(c.refreshed, p.chunk.Slab, sharedFor)) {
				copies, _ = c.locateAnew(ctx, p.chunk) // If that fails, the known copies are the only hope.
			}
			if slices.ContainsFunc(copies, isNew) {
				p.abandon(errMoved)
			}
		}
	})
}

func (c *Client) lookUp(ctx context.Context, id uint64) ([]*catalog.Copy, error) {
	records, err := c.meta.Slabs(ctx, []uint64{id})
	if err != nil {
		return nil, err
	}
	if len(records.Forgotten) > 0 {
		return nil, errForgotten
	}
	record := records.Found[id]
	if record == nil || record.State == catalog.SlabState_SLAB_STATE_CONDEMNED {
		c.NoteGone(id)
		return nil, ErrGone
	}
	copies := record.CloneVT().Copies
	c.places.Add(id, copies)
	return copies, nil
}

// NoteGone remembers that a slab was wanted, and found deleted.
func (c *Client) NoteGone(id uint64) { c.gone.Add(id, struct{}{}) }

// Gone returns the last few such slabs. It is no harm if no file needs them.
func (c *Client) Gone() []uint64 { return c.gone.Keys() }

// due reports whether a pause has passed since something was last done for a slab, and if so starts the next.
func (c *Client) due(done *lru.Cache[uint64, time.Duration], id uint64, pause time.Duration) bool {
	now := c.rt.Elapsed()
	if last, ok := done.Get(id); ok && now-last < pause {
		return false
	}
	done.Add(id, now)
	return true
}

// refresh looks a slab up again now and then, in the background. Reads that succeed
// by rebuilding would otherwise never learn that repair has made the fragment anew.
func (c *Client) refresh(id uint64) {
	const pause = 10 * time.Second
	if !c.due(c.refreshed, id, pause) {
		return
	}
	c.rt.Go(func() {
		ctx, cancel := c.rt.WithTimeout(context.Background(), pause)
		defer cancel()
		_, _ = c.lookUp(ctx, id) // The places that are known still serve.
	})
}

// byPreference goes round the copies from the first, and leaves troubled stores for last.
func (c *Client) byPreference(copies []*catalog.Copy, first int) []*catalog.Copy {
	var good, troubled []*catalog.Copy
	for i := range copies {
		if held := copies[(first+i)%len(copies)]; c.picker.Responsive(held.Store) {
			good = append(good, held)
		} else {
			troubled = append(troubled, held)
		}
	}
	return append(good, troubled...)
}

// reportFailure avoids a store that did not answer, and tells repair about a copy
// that is missing or damaged.
func (c *Client) reportFailure(id uint64, name string, cause error) {
	if !errors.Is(cause, store.ErrMissing) && !errors.Is(cause, store.ErrDamaged) {
		c.picker.Avoid(name)
		return
	}
	c.places.Remove(id)
	if !c.due(c.suspected, id, time.Minute) {
		return
	}
	c.rt.Go(func() {
		there := func(held *catalog.Copy) bool { return held.Store == name }
		if copies, err := c.lookUp(context.Background(), id); err == nil && !slices.ContainsFunc(copies, there) {
			c.suspected.Remove(id) // It has only been moved.
			return
		}
		c.logger.Warn("a copy could not be read", "slab", id, "store", name, "cause", cause)
		// If this is lost, the scrub finds the copy.
		_, _ = c.meta.Do(context.Background(), entry.ShardOf(id), &catalog.Command{Kind: &catalog.Command_SuspectSlab{SuspectSlab: id}})
	})
}
