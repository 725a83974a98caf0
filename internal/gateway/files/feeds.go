package files

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	// mostSharedBytes bounds a piece. Followers read a longer addition each by itself.
	mostSharedBytes = 16 << 20
	// A piece is kept for pieceLife. A follower that has not come for it by then reads by itself.
	pieceLife = time.Second
	// So do all followers if the one that is fetching for them takes longer than fetchPatience. Its key may be at a limit.
	fetchPatience = 500 * time.Millisecond

	// Each piece costs a write to each follower. So a feed pauses between rounds by busyFollowerPause for each follower
	// of any busy file, which bounds a gateway's writes. Beyond promptFollowers the pause grows with their square, to leave
	// the cores to others. But a file's few followers cost little, and none waits for long.
	busyFollowerPause, ownFollowerPause, longestFeedPause = 8 * time.Microsecond, 5 * time.Millisecond, 400 * time.Millisecond
	promptFollowers                                       = 1000
)

// watcher lets all followers of a file share one call that waits at its shard, and one read of the new bytes.
type watcher struct {
	*router
	fetcher *fetcher
	// memory is for the pieces. No follower depends on it.
	memory *flow.Limit

	// mu guards the feeds and their pieces too.
	mu    sync.Mutex
	feeds map[feedID]*feed
	// busyFollowers counts those of the feeds whose last round brought bytes.
	busyFollowers int
}

// feedID is all that a shard's answers to a follower depend on. Under one rewrite version, no byte of a file changes.
type feedID struct {
	file, origin, rewriteVersion uint64
	confinedTo                   string
}

// feed is the growing end of a file. It has no task of its own: the first follower that wants more leads a round, in which it
// waits for a change and fetches the bytes for all. It writes to its own client only after that, so a slow client holds nobody up.
type feed struct {
	id        feedID
	followers int
	// busy is its part of the watcher's busyFollowers.
	busy   int
	pieces []*piece
	// seen is the version whose end it has reached.
	seen        *catalog.Info
	round       *round
	nextRoundAt time.Duration
}

// piece is what a file has gained from one version to another. It ends with an append, so no follower stops within one.
type piece struct {
	Range
	data   []byte
	memory flow.Claim
	// users counts the feed, and the followers that are writing it.
	users int
}

type round struct {
	done chan struct{}
	// failed sends each follower to the shard, to get its own answer.
	failed bool
}

// enter puts a follower on the feed for its present target.
func (wr *watcher) enter(f *follower) {
	id := feedID{f.seen.File, f.target.Origin, f.seen.RewriteVersion, f.confinedTo}
	if f.feed != nil && f.feed.id == id {
		return
	}
	wr.leave(f)
	wr.mu.Lock()
	defer wr.mu.Unlock()
	if f.feed = wr.feeds[id]; f.feed == nil {
		f.feed = &feed{id: id, seen: f.seen}
		wr.feeds[id] = f.feed
	}
	f.feed.followers++
}

func (wr *watcher) leave(f *follower) {
	if f.feed == nil {
		return
	}
	wr.mu.Lock()
	defer wr.mu.Unlock()
	if f.feed.followers--; f.feed.followers == 0 {
		wr.busyFollowers -= f.feed.busy
		delete(wr.feeds, f.feed.id)
	}
	f.feed = nil
}

// step is what a follower does next: it writes a piece, leads a round, or waits for one. With neither it is behind, and reads by itself.
type step struct {
	piece *piece
	round *round
	// after is set for the round's leader. It is the version that the round goes on from, once the pause is over.
	after *catalog.Info
	pause time.Duration
}

func (wr *watcher) nextStep(f *follower) step {
	wr.mu.Lock()
	defer wr.mu.Unlock()
	fd := f.feed
	for _, p := range slices.Backward(fd.pieces) {
		if p.From <= f.from && f.from < p.To {
			p.users++
			return step{piece: p}
		}
	}
	switch {
	case f.from < fd.seen.Size:
		return step{}
	case fd.round != nil:
		return step{round: fd.round}
	case f.seen.Size > fd.seen.Size && (fd.followers == 1 || f.seen.Size-fd.seen.Size > ownWindowBytes):
		fd.seen = f.seen // It has read on by itself. A short way is fetched again, or the others would never catch up.
	}
	fd.round = &round{done: make(chan struct{})}
	return step{round: fd.round, after: fd.seen, pause: fd.nextRoundAt - wr.rt.Elapsed()}
}

// lead carries out a round. If the new bytes are not shared, it may return them as the leader's own read.
func (wr *watcher) lead(ctx context.Context, f *follower, s step) (own *Reader, err error) {
	fd, stopTimer := f.feed, func() {}
	defer func() {
		stopTimer()
		if ctx.Err() != nil {
			wr.end(fd, s.round, s.after, nil) // Its client has left, and another follower leads.
		}
		wr.end(fd, s.round, nil, nil)
	}()
	if s.pause >= time.Millisecond {
		wr.rt.Wait(ctx, nil, s.pause)
	}
	part := Range{s.after.Size, entry.MaxSize}
	if f.from > part.From && wr.isAlone(fd) {
		part.From = f.from
	}
	r, err := wr.fetcher.open(ctx, f.target, part, func(ctx context.Context, _ uint32, fileQuery *catalog.FileQuery) (*catalog.Answer, error) {
		fileQuery.ConfinedTo = f.confinedTo
		answer, err := wr.meta.Watch(ctx, fileQuery, s.after.Version)
		stopTimer()
		stopTimer = wr.rt.AfterFunc(fetchPatience, func() { wr.end(fd, s.round, nil, nil) })
		return answer, err
	})
	switch {
	case errors.Is(err, ErrOverloaded):
		wr.rt.Wait(ctx, nil, longestFeedPause)
		return nil, nil
	case isGone(err):
		return nil, nil
	case err != nil:
		return nil, err
	case r.Info.RewriteVersion != fd.id.rewriteVersion:
		r.Close()
		return nil, nil
	}
	p := &piece{Range: r.Range, memory: wr.memory.Claim(flowKeyOf(ctx)), users: 1}
	length := p.To - p.From
	if length == 0 || length > mostSharedBytes || p.From == f.from && wr.isAlone(fd) || !p.memory.TryGrow(length) {
		if wr.end(fd, s.round, r.Info, nil); p.From == f.from {
			return r, nil
		}
		r.Close()
		return nil, nil
	}
	defer r.Close()
	data := bytes.NewBuffer(make([]byte, 0, length))
	_, err = r.WriteTo(data)
	if p.data = data.Bytes(); err != nil || !wr.end(fd, s.round, r.Info, p) {
		p.memory.Release()
	}
	return nil, nil
}

func (wr *watcher) isAlone(fd *feed) bool {
	wr.mu.Lock()
	defer wr.mu.Unlock()
	return fd.followers == 1
}

// end ends a round with the version that it has reached, or with nil as failed. It reports whether the round was still going on.
func (wr *watcher) end(fd *feed, r *round, reached *catalog.Info, p *piece) bool {
	wr.mu.Lock()
	defer wr.mu.Unlock()
	if fd.round != r {
		return false
	}
	defer close(r.done)
	wr.busyFollowers -= fd.busy
	if fd.round, fd.busy, r.failed = nil, 0, reached == nil; r.failed {
		return true
	}
	if reached.Size > fd.seen.Size {
		fd.busy = fd.followers
	}
	wr.busyFollowers += fd.busy
	weight := wr.busyFollowers * max(wr.busyFollowers, promptFollowers) / promptFollowers
	pause := min(time.Duration(weight)*busyFollowerPause, time.Duration(fd.busy)*ownFollowerPause, longestFeedPause)
	if fd.seen, fd.nextRoundAt = reached, wr.rt.Elapsed()+pause; p != nil {
		fd.pieces = append(fd.pieces, p)
		wr.rt.AfterFunc(pieceLife, func() { wr.dropOldest(fd) })
	}
	return true
}

func (wr *watcher) dropOldest(fd *feed) {
	wr.mu.Lock()
	oldest := fd.pieces[0]
	fd.pieces[0], fd.pieces = nil, fd.pieces[1:]
	wr.mu.Unlock()
	wr.release(oldest)
}

func (wr *watcher) release(p *piece) {
	wr.mu.Lock()
	p.users--
	unused := p.users == 0
	wr.mu.Unlock()
	if unused {
		p.memory.Release()
	}
}
