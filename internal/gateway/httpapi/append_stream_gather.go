package httpapi

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"time"
)

const (
	// piecePause lies between the commits of a stream, unless a piece is full sooner.
	piecePause = time.Second
	// A stream's room for a piece begins at leastPieceBytes, and doubles while the gateway has the memory.
	leastPieceBytes, mostPieceBytes = 64 << 10, 16 << 20
	streamReadBytes                 = 32 << 10
)

// gatherer cuts a body into pieces by time. It gathers one while the one before is committed.
type gatherer struct {
	mu      sync.Mutex
	changed sync.Cond
	pending []byte
	// due is set once a piecePause has passed, full if fill waits for room, and ended once fill or drain has returned.
	due, full, ended bool
	// taken counts the bytes that fill has read, and stored those that have been committed.
	taken, stored int64
}

func newGatherer() *gatherer {
	g := &gatherer{due: true} // The first bytes go at once, so that the file appears and a refusal comes early.
	g.changed.L = &g.mu
	return g
}

// fill reads a body until it ends, or until drain has failed. It asks reserve for the memory of both pieces.
func (g *gatherer) fill(body io.Reader, reserve func(bytes int64) error) error {
	defer g.update(func() { g.ended = true })
	room, read := leastPieceBytes, make([]byte, streamReadBytes)
	if err := reserve(2*leastPieceBytes + streamReadBytes); err != nil {
		return err
	}
	for goesOn := true; goesOn; {
		count, err := body.Read(read)
		g.update(func() {
			if len(g.pending)+count > room && room < mostPieceBytes && reserve(2*int64(room)) == nil {
				room *= 2
			}
			for len(g.pending)+count > room && !g.ended {
				g.full = true
				g.changed.Broadcast()
				g.changed.Wait()
			}
			if len(g.pending)+count > cap(g.pending) {
				g.pending = append(make([]byte, 0, room), g.pending...)
			}
			g.pending, goesOn = append(g.pending, read[:count]...), !g.ended
			g.taken += int64(count)
		})
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// drain hands the pieces to commit, until that fails, or fill has returned and nothing is left.
// It asks ready how much of what has gathered should go now. The rest stays, unless nothing else can make room.
func (g *gatherer) drain(ready func(pending []byte) int, commit func(piece []byte) error) error {
	defer g.update(func() { g.ended = true })
	pause := time.AfterFunc(piecePause, func() { g.update(func() { g.due = true }) })
	defer pause.Stop()
	for piece := []byte(nil); ; {
		g.update(func() {
			for !g.ended && !g.full && (!g.due || ready(g.pending) == 0) {
				g.changed.Wait()
			}
			cut := len(g.pending)
			if !g.ended {
				cut = cmp.Or(ready(g.pending), cut)
			}
			piece, g.pending, g.due, g.full = g.pending[:cut], append(piece[:0], g.pending[cut:]...), false, false
			pause.Reset(piecePause)
		})
		if len(piece) == 0 {
			return nil
		}
		if err := commit(piece); err != nil {
			return err
		}
		g.update(func() { g.stored += int64(len(piece)) })
	}
}

// flush has what has gathered go without a pause. It returns a function that reports whether that is committed.
func (g *gatherer) flush() (isStored func() bool) {
	var taken int64
	g.update(func() { taken, g.due = g.taken, g.due || len(g.pending) > 0 })
	return func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.stored >= taken
	}
}

func (g *gatherer) hasEnded() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.ended
}

func (g *gatherer) update(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
	g.changed.Broadcast()
}
