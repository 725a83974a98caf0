package store

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/internal/storage/slab"
)

const (
	// GrantLength is how long a grant lasts, unless the store restarts.
	GrantLength = 2 * time.Minute
	// maxGrants is far more than a store can serve in that time.
	maxGrants = 1 << 18
)

// grants are the copies that other stores may read. A store reads from another only to
// repair or move a copy, and the meta node that orders this first tells the sources.
type grants struct {
	mu       sync.Mutex
	until    map[grant]time.Duration
	prunedAt time.Duration
}

type grant struct {
	reader string
	id     slab.ID
}

func (s *Server) grant(_ context.Context, request *GrantRequest) (*Ack, error) {
	id, err := request.Id.parse()
	if err != nil {
		return nil, err
	}
	if request.Timeline != nil && s.witness.admit(*request.Timeline, id) != nil {
		return &Ack{Refusal: Refusal_REFUSAL_OTHER_TIMELINE}, nil
	}
	g, now := &s.grants, s.rt.Elapsed()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.until == nil {
		g.until = map[grant]time.Duration{}
	}
	if now-g.prunedAt > GrantLength/4 {
		maps.DeleteFunc(g.until, func(_ grant, until time.Duration) bool { return until <= now })
		g.prunedAt = now
	}
	if len(g.until) >= maxGrants {
		return nil, errors.New("too many copies are being read by other stores")
	}
	g.until[grant{strings.Clone(request.Reader), id}] = now + GrantLength
	return &Ack{}, nil
}

// Granted reports whether another store may read a copy now.
func (s *Server) Granted(reader string, id *CopyID) bool {
	s.grants.mu.Lock()
	defer s.grants.mu.Unlock()
	return s.rt.Elapsed() < s.grants.until[grant{reader, slab.ID{Slab: id.GetSlab(), Copy: id.GetCopy()}}]
}

// Grant lets the store that is to Fetch a new copy read this one.
func (c Client) Grant(ctx context.Context, address string, id *CopyID, reader string) error {
	request := &GrantRequest{Id: id, Reader: reader}
	if c.Timeline != nil {
		request.Timeline = new(c.timelineOf(id))
	}
	return c.call(ctx, address, grantRoute, request, &Ack{})
}
