package meta

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

const (
	maxScans = 256
	// scanTimeout is how long a scan is kept between pages. Readers take all
	// pages at once, however slow their own clients are.
	scanTimeout = 10 * time.Second
)

// scans are the views that long layouts are being read from.
type scans struct {
	mu   sync.Mutex
	open map[uint64]idleScan
}

type idleScan struct {
	view  shardView
	since time.Duration
}

// keep takes over a view, or closes it if there is no room.
func (s *scans) keep(id uint64, view shardView, now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[uint64]idleScan{}
	}
	if len(s.open) >= maxScans {
		view.Close()
		return false
	}
	s.open[id] = idleScan{view, now}
	return true
}

func (s *scans) take(id uint64) (shardView, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	scan, ok := s.open[id]
	delete(s.open, id)
	return scan.view, ok
}

func (s *scans) closeIdle(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, scan := range s.open {
		if now-scan.since > scanTimeout {
			scan.view.Close()
			delete(s.open, id)
		}
	}
}

func (s *scans) closeAll() { s.closeIdle(math.MaxInt64) }

// scan answers with no page if the scan is lost, and the reader starts over.
func (s *Server) scan(ctx context.Context, request *ScanRequest) (*Response, error) {
	var view shardView
	response, query := &Response{Scan: request.Scan}, request.FileQuery.Query()
	class := s.limits.forLong(query)
	if request.Scan == 0 {
		var err error
		if view, response.Answers, err = s.answer(ctx, request.Shard, class, query); err != nil {
			return nil, err
		}
		response.Scan = s.rt.Random() | 1
	} else {
		var ok bool
		if view, ok = s.scans.take(request.Scan); !ok {
			return &Response{}, nil
		}
		response.Answers = make([]*catalog.Answer, 1)
		if err := s.fillIn(ctx, view, class, []*catalog.Query{query}, response.Answers); err != nil {
			return nil, err
		}
		if response.Answers[0] == nil { // It asks about another file, whose expiry this view can never settle.
			view.Close()
			return &Response{}, nil
		}
	}
	if !response.Answers[0].More {
		view.Close()
	} else if !s.scans.keep(response.Scan, view, s.rt.Elapsed()) {
		return nil, raftgroup.ErrOverloaded
	}
	return response, nil
}

// ErrScanLost means that a scan's leader is gone. The layout must be read anew.
var ErrScanLost = errors.New("the view that a layout was being read from is gone")

// Scan visits all pages of a file query. They come from one log index.
func (c *Client) Scan(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery, visit func(*catalog.Answer) error) error {
	request := &ScanRequest{Shard: shard, FileQuery: fileQuery.CloneVT()}
	for {
		request.Call = c.newCall()
		response, _, err := c.call(ctx, request.Shard, scanRoute, request, attemptTimeout)
		if err != nil {
			return err
		}
		if len(response.Answers) == 0 {
			return ErrScanLost
		}
		page := response.Answers[0]
		if followed := page.Result.GetPointer(); followed != nil {
			request.Shard, request.FileQuery = entry.ShardOf(followed.File), queryAt(followed, request.FileQuery)
		}
		if err := visit(page); err != nil || !page.More {
			return err
		}
		request.Scan, request.FileQuery.From = response.Scan, page.Extents[len(page.Extents)-1].End()
	}
}
