package store

import (
	"context"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/storage/slab"
)

// pacing waits until so many bytes of background work may go on.
type pacing func(bytes int64) error

// lane is one kind of background work. No time limit suits both a quick store and a slow one
// with a long queue. So a lane counts each job's progress, and its caller waits while there is some.
type lane struct {
	limit *flow.Limit
	// byCaller shares the limit between the callers, instead of serving them in order.
	byCaller bool

	mu   sync.Mutex
	jobs []*job
}

type job struct {
	id    slab.ID
	begun bool
	steps uint64
}

func (l *lane) change(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

// step also brings the jobs that wait closer to their turn.
func (l *lane) step(own *job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, j := range l.jobs {
		if j == own || !j.begun {
			j.steps++
		}
	}
}

func (l *lane) steps(id slab.ID) (steps uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, j := range l.jobs {
		if j.id == id {
			steps = max(steps, j.steps)
		}
	}
	return steps
}

// inBackground makes a handler of paced work on one copy.
func inBackground[Request interface{ GetId() *CopyID }](s *Server, l *lane, work func(context.Context, Request, pacing) error) func(context.Context, Request) (*Ack, error) {
	return func(ctx context.Context, request Request) (*Ack, error) {
		id, err := request.GetId().parse()
		if err != nil {
			return nil, err
		}
		own := &job{id: id}
		l.change(func() { l.jobs = append(l.jobs, own) })
		defer l.change(func() { l.jobs = slices.DeleteFunc(l.jobs, func(j *job) bool { return j == own }) })
		key := flow.NoKey
		if l.byCaller {
			key = flow.Key(rpc.CallerOf(ctx).Name)
		}
		refusal, err := asRefusal(withinShare(ctx, l.limit, key, func() error {
			l.change(func() { own.begun = true })
			return work(ctx, request, func(bytes int64) error {
				l.step(own)
				if l == s.fetches {
					return s.paceRepair(ctx, bytes)
				}
				return s.pace(ctx, bytes)
			})
		}))
		return &Ack{Refusal: refusal}, err
	}
}

func (s *Server) progress(_ context.Context, request *ProgressRequest) (*ProgressResponse, error) {
	id, err := request.Id.parse()
	return &ProgressResponse{Steps: max(s.fetches.steps(id), s.verifies.steps(id))}, err
}

// Progress returns a number that grows while a Fetch or a Verify of a copy gets on. Without an answer it is zero.
func (c Client) Progress(ctx context.Context, address string, id *CopyID) uint64 {
	var response ProgressResponse
	if c.Network.Call(ctx, address, progressRoute, &ProgressRequest{Id: id}, &response) != nil {
		return 0
	}
	return response.Steps
}
