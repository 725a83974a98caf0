package meta

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
)

const (
	// ClaimLength is how long a repacker has a file to itself. Claims only save
	// work, so they live in the leader's memory: the digest keeps swaps right.
	ClaimLength = 20 * time.Second
	maxClaim    = 1024

	// A read that had to fetch this many staged pieces moves its file to the front.
	scatteredRead = 128
	maxWanted     = 256
)

// claims are the files that repackers are working on, and those that readers
// would like them to.
type claims struct {
	mu     sync.Mutex
	held   map[uint64]claim
	wanted map[uint32][]uint64
}

type claim struct {
	round uint64
	until time.Duration
}

// take claims a file's current round, unless someone has.
func (c *claims) take(file, round uint64, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held := c.held[file]; held.round >= round && now < held.until {
		return false
	}
	if c.held == nil {
		c.held = map[uint64]claim{}
	}
	c.held[file] = claim{round, now + ClaimLength}
	return true
}

func (c *claims) forgetLapsed(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for file, held := range c.held {
		if now >= held.until {
			delete(c.held, file)
		}
	}
}

func (c *claims) noteRead(query *catalog.Query, answer *catalog.Answer) {
	if len(answer.Extents) < scatteredRead || query.GetLook().GetDetail() {
		return
	}
	staged := 0
	for _, x := range answer.Extents {
		if x.Chunk.Staged {
			staged++
		}
	}
	file := answer.Result.Info.File
	shard := entry.ShardOf(file)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wanted == nil {
		c.wanted = map[uint32][]uint64{}
	}
	if wanted := c.wanted[shard]; staged >= scatteredRead && len(wanted) < maxWanted && !slices.Contains(wanted, file) {
		c.wanted[shard] = append(wanted, file)
	}
}

// takeWanted returns up to limit of the files that readers found scattered.
func (c *claims) takeWanted(shard uint32, limit int) []uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	wanted := c.wanted[shard]
	if len(wanted) > limit {
		c.wanted[shard] = wanted[limit:]
		return wanted[:limit]
	}
	delete(c.wanted, shard)
	return wanted
}

func (s *Server) claim(_ context.Context, request *ClaimRequest) (*Response, error) {
	view, err := s.peek(request.Shard)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	response, now, limit := &Response{}, s.rt.Elapsed(), min(max(int(request.Limit), 1), maxClaim)
	offer := func(file, round uint64) bool {
		if s.claims.take(file, round, now) {
			response.Files = append(response.Files, file)
		}
		return len(response.Files) < limit
	}
	// Readers get half of a claim at most, so that they cannot starve the queue.
	for _, file := range s.claims.takeWanted(request.Shard, limit/2) {
		if round, queued := view.Queued(file); queued {
			offer(file, round)
		}
	}
	view.Due(offer)
	response.Answers = []*catalog.Answer{view.Ask(catalog.SummaryQuery())}
	return response, nil
}

// Claim returns files whose repack is due, the most wanted first, and the shard's summary.
func (c *Client) Claim(ctx context.Context, shard uint32, limit int) ([]uint64, *catalog.Answer, error) {
	response, _, err := c.call(ctx, shard, claimRoute, &ClaimRequest{Shard: shard, Limit: int32(limit)}, attemptTimeout)
	if err != nil {
		return nil, nil, err
	}
	return response.Files, response.Answers[0], nil
}
