package chunks

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/lease"
	"fernhill.example/quarry/internal/meta"
)

// openSlab is a slab that this process may still name in a commit.
type openSlab struct {
	record  *catalog.Slab
	session *lease.Session
	// length and chunks belong to the lane that writes the slab.
	length int64
	chunks int
	// users counts the lane, and the writes whose commit is not over.
	users atomic.Int64
}

// release has the slab fenced once its last user is done.
func (s *openSlab) release() {
	if s.users.Add(-1) == 0 {
		s.session.CloseSerial(s.record.Serial)
	}
}

// open records a new slab in its home shard, before any byte of it is written.
// With home zero any shard will do, and one that is electing a leader is passed over;
// but not one that is only as slow as all the others.
func (c *Client) open(ctx context.Context, kind catalog.SlabKind, code entry.Code, home uint32, stores []string) (*openSlab, error) {
	if home != 0 {
		return c.openIn(ctx, kind, code, home, stores)
	}
	const shortestTry, longestTry = 50 * time.Millisecond, 2 * time.Second
	first, timeout := c.rt.Random()%uint64(c.meta.Shards()), min(max(2*c.meta.LateCommit(), shortestTry), longestTry)
	for i := uint64(0); ; i, timeout = i+1, min(timeout*3/2, longestTry) {
		attempt, cancel := c.rt.WithTimeout(ctx, timeout)
		slab, err := c.openIn(attempt, kind, code, uint32((first+i)%uint64(c.meta.Shards()))+1, stores)
		cancel()
		if err == nil || ctx.Err() != nil || i == uint64(c.meta.Shards()) {
			return slab, err
		}
	}
}

func (c *Client) openIn(ctx context.Context, kind catalog.SlabKind, code entry.Code, home uint32, stores []string) (*openSlab, error) {
	if err := c.session.Ensure(ctx, home); err != nil {
		return nil, err
	}
	wanted := &catalog.Slab{Kind: kind, Code: code, Writer: c.session.Holder(), Serial: c.session.OpenSerial()}
	for _, name := range stores {
		wanted.Copies = append(wanted.Copies, &catalog.Copy{Store: name})
	}
	result, err := c.meta.Do(ctx, home, &catalog.Command{Kind: &catalog.Command_CreateSlab{CreateSlab: wanted}})
	if err == nil && result.Outcome == catalog.Outcome_OUTCOME_CONDITION_FAILED {
		c.agreeOnBars(ctx, home)
		err = fmt.Errorf("%w: one of %v is being drained", meta.ErrUnavailable, stores)
	} else if err == nil && result.Outcome != catalog.Outcome_OUTCOME_DONE {
		if err = c.session.Refresh(ctx, home); err == nil {
			err = fmt.Errorf("%w: the lease in shard %d had lapsed", meta.ErrUnavailable, home)
		}
	}
	if err != nil {
		c.session.CloseSerial(wanted.Serial)
		return nil, err
	}
	slab := &openSlab{record: result.Slab.CloneVT(), session: c.session}
	slab.users.Store(1)
	c.places.Add(slab.record.Id, slab.record.Copies)
	return slab, nil
}

// agreeOnBars brings up to date whichever is behind, this process or the shard, so
// that a write need not wait for the next heartbeat of either.
func (c *Client) agreeOnBars(ctx context.Context, shard uint32) {
	refreshing, cancel := c.rt.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	current, _ := c.meta.RefreshRoster(refreshing) // The last one known will do.
	_ = c.meta.BarStores(ctx, shard, current)      // Or the shard's leader does.
}
