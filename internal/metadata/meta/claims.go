package meta

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// ClaimLength is how long a repacker has a file to itself. Claims only save
	// work, so they live in the leader's memory: the digest keeps swaps right.
	ClaimLength = 20 * time.Second
	maxClaim    = 1024

	// A read that had to fetch this many staged extents moves its file to the front.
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
	maps.DeleteFunc(c.held, func(_ uint64, held claim) bool { return now >= held.until })
}

func (c *claims) noteRead(query *catalog.Query, answer *catalog.Answer) {
	if query.GetFileQuery() == nil || query.GetFileQuery().Detail || !answer.HasStaged(scatteredRead) {
		return
	}
	file := answer.Result.Info.File
	shard := entry.ShardOf(file)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wanted == nil {
		c.wanted = map[uint32][]uint64{}
	}
	if wanted := c.wanted[shard]; len(wanted) < maxWanted && !slices.Contains(wanted, file) {
		c.wanted[shard] = append(wanted, file)
	}
}

func (c *claims) anyWanted(shard uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.wanted[shard]) > 0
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
	if ahead := min(int(request.Ahead), limit); len(response.Files) < ahead {
		view.DueSoon(maxClaim, func(file, round uint64) bool { return offer(file, round) && len(response.Files) < ahead })
	}
	return response, nil
}

// Claim returns files whose repack is due, the most wanted first. If those are fewer than ahead, it adds some that soon will be.
func (c *Client) Claim(ctx context.Context, shard uint32, limit, ahead int) ([]uint64, error) {
	response, _, err := c.call(ctx, shard, claimRoute, &ClaimRequest{Shard: shard, Limit: int32(limit), Ahead: int32(ahead)}, attemptTimeout)
	return response.GetFiles(), err
}

func (s *Server) backlogs(context.Context, *BacklogsRequest) (*Backlogs, error) {
	backlogs := &Backlogs{}
	for shard := uint32(1); int(shard) <= s.cluster.Shards; shard++ {
		view, err := s.peek(shard)
		if err != nil {
			continue
		}
		state := view.Ask(catalog.SummaryQuery())
		backlog := &Backlog{Shard: shard, Due: s.claims.anyWanted(shard), OverdueNanos: state.Overdue, WrittenBytes: state.Summary.WrittenBytes}
		backlog.Floor, backlog.Files = state.Summary.Floor, state.Summary.BacklogFiles
		backlog.GarbageBytes, backlog.ReclaimBefore = state.Summary.GarbageBytes, state.Summary.ReclaimBefore
		view.Due(func(uint64, uint64) bool {
			backlog.Due = true
			return false
		})
		view.Close()
		backlogs.Shards = append(backlogs.Shards, backlog)
	}
	return backlogs, nil
}

// Backlogs asks a meta node about the repack queues of the shards that it leads.
func (c *Client) Backlogs(ctx context.Context, node *roster.Node) ([]*Backlog, error) {
	ctx, cancel := c.rt.WithTimeout(ctx, retryTimeout)
	defer cancel()
	backlogs := &Backlogs{}
	if err := c.network.Call(ctx, node.Target(), backlogsRoute, &BacklogsRequest{}, backlogs); err != nil {
		return nil, err
	}
	return backlogs.Shards, nil
}
