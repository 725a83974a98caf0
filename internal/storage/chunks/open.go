package chunks

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/codec"
)

// openSlab is a slab that this process may still name in a commit.
type openSlab struct {
	record *catalog.Slab
	client *Client
	// expectedBytes is the length of the slab that its writer wrote before.
	expectedBytes int64
	// anchors are the stores that were chosen as not being emptied.
	anchors []string
	// The time at which it must be left, its length, its chunks and their growth, and the offsets of its primers belong to its SlabWriter.
	leaveAt time.Duration
	length  int64
	chunks  int
	growth  int64
	primers map[codec.PrimerHash]uint32
	// users counts the slab writer, and the writes whose commit is not over.
	users atomic.Int64
}

// expireWith calls leave once the slab is too old, unless stop is called first.
func (s *openSlab) expireWith(leave func()) (stop func()) {
	return s.client.rt.AfterFunc(max(s.leaveAt-s.client.rt.Elapsed(), 0), leave)
}

// release has the slab fenced once its last user is done.
func (s *openSlab) release() {
	if s.users.Add(-1) != 0 {
		return
	}
	s.client.session.CloseSerial(s.record.Serial)
	if s.record.Kind != catalog.SlabKind_SLAB_KIND_PACK {
		s.client.rt.Go(s.reportLength)
	}
}

// reportLength lets a slab that many shards may name be closed while one of them is down, and gives
// its home the record back if that has lost it. Few reports can wait at a time, because a home that takes none records no new slab either.
func (s *openSlab) reportLength() {
	const longestReport = time.Hour
	c := s.client
	ctx, cancel := c.rt.WithTimeout(context.Background(), longestReport)
	defer cancel()
	leave := &catalog.LeaveSlab{Slab: s.record.Id, Writer: s.record.Writer, Length: s.length, Record: s.record}
	if s.record.Kind == catalog.SlabKind_SLAB_KIND_STAGING {
		leave.GrowthBytes = new(s.growth) // For its stores, which forget that when they restart.
	}
	// If it never arrives, the reclaimer asks the stores.
	for backoff := (task.Backoff{First: time.Second, Longest: 10 * time.Second}); ; {
		_, err := c.meta.Do(ctx, entry.ShardOf(leave.Slab), &catalog.Command{Kind: &catalog.Command_LeaveSlab{LeaveSlab: leave}})
		if !errors.Is(err, meta.ErrUnavailable) || !backoff.Sleep(ctx, c.rt) {
			return
		}
	}
}

// open records a new slab in its home shard, before any byte of it is written.
// With home zero any shard will do, and the first to answer decides. One that is late may be
// electing a leader, so the call is hedged in another. The first goes on, as all may be as slow.
func (w *SlabWriter) open(ctx context.Context, stores []string) (slab *openSlab, err error) {
	c := w.client
	if w.home != 0 {
		return w.openIn(ctx, w.home, stores)
	}
	const shortestWait, longestWait = 50 * time.Millisecond, 2 * time.Second
	ctx, end := c.rt.WithTimeout(ctx, retryTimeout)
	defer end()
	var tries []*task.Future[*openSlab]
	shards := c.meta.Shards()
	first := int(c.rt.Random() % uint64(shards))
	wait := max(2*c.meta.LateCommit(), shortestWait)
	if w.destination != 0 && !c.meta.IsDown(w.destination) {
		// An upload may stay in its slab for good, and its repair should depend on no shard but its file's.
		first, wait = int(w.destination)-1, longestWait
	}
	for ; len(tries) < shards; wait = wait * 3 / 2 {
		shard := uint32((first+len(tries))%shards) + 1
		tries = append(tries, task.Start(c.rt, func() (*openSlab, error) {
			defer end()
			return w.openIn(ctx, shard, stores)
		}))
		if !task.Sleep(ctx, c.rt, min(wait, longestWait)) {
			break
		}
	}
	for _, try := range tries {
		switch opened, failure := try.Result(); {
		case failure != nil:
			err = errors.Join(err, failure)
		case slab == nil:
			slab = opened
		default:
			opened.release()
		}
	}
	if slab == nil {
		return nil, err
	}
	return slab, nil
}

func (w *SlabWriter) openIn(ctx context.Context, home uint32, stores []string) (*openSlab, error) {
	c := w.client
	if err := c.session.Ensure(ctx, home); err != nil {
		return nil, err
	}
	wanted := &catalog.Slab{Kind: w.kind, Code: w.code, Writer: c.session.Holder(), Serial: c.session.OpenSerial(), ExcludedShards: w.excludedShards()}
	for _, name := range stores {
		wanted.Copies = append(wanted.Copies, &catalog.Copy{Store: name})
		wanted.Incarnations = append(wanted.Incarnations, c.meta.Roster().Node(name).GetIncarnation())
	}
	result, err := c.meta.Do(ctx, home, &catalog.Command{Kind: &catalog.Command_CreateSlab{CreateSlab: wanted}})
	if err == nil && result.Outcome == catalog.Outcome_OUTCOME_CONDITION_FAILED {
		c.agreeOnCordons(ctx, home)
		err = fmt.Errorf("%w: one of %v is being drained", meta.ErrUnavailable, stores)
	} else if err == nil && result.Outcome != catalog.Outcome_OUTCOME_DONE {
		if err = c.session.Refresh(ctx, home); err == nil {
			err = fmt.Errorf("%w: the lease in shard %d had lapsed", meta.ErrUnavailable, home)
		}
	} else if err == nil && !c.session.Recorded(wanted.Serial, result.Slab.Id) {
		err = fmt.Errorf("%w: shard %d does not show the slab that it has just recorded", meta.ErrUnavailable, home)
	}
	if err != nil {
		c.session.CloseSerial(wanted.Serial)
		return nil, err
	}
	slab := &openSlab{record: result.Slab.CloneVT(), client: c, leaveAt: math.MaxInt64, primers: map[codec.PrimerHash]uint32{}}
	slab.users.Store(1)
	c.places.Add(slab.record.Id, slab.record.Copies)
	return slab, nil
}

// agreeOnCordons brings up to date whichever is behind, this process or the shard, so
// that a write need not wait for the next heartbeat of either.
func (c *Client) agreeOnCordons(ctx context.Context, shard uint32) {
	refreshing, cancel := c.rt.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, _ = c.meta.RefreshRoster(refreshing) // Or the next heartbeat does.
	_ = c.meta.RefreshCordons(ctx, shard)   // Or the shard's leader does, within a second.
}
