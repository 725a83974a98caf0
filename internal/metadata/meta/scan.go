package meta

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	maxScans = 256
	// scanTimeout is how long a scan is kept between pages. Readers take all
	// pages at once, however slow their own clients are.
	scanTimeout = 10 * time.Second
)

// scans are the views that long layouts are being read from.
type scans struct {
	// places shares those between access keys. A node may lead all shards, and serve any number of gateways.
	places *flow.Limit

	mu   sync.Mutex
	idle map[uint64]openScan
}

func newScans(rt task.Runtime) *scans {
	return &scans{places: flow.NewLimit(rt, flow.Config{Capacity: maxScans, Queue: waitingForSlot, Wait: longestSlotWait}), idle: map[uint64]openScan{}}
}

type openScan struct {
	view      shardView
	place     flow.Claim
	idleSince time.Duration
}

func (o *openScan) close() {
	o.view.Close()
	o.place.Release()
}

// keep takes over a scan until its next page.
func (s *scans) keep(id uint64, scan openScan, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	scan.idleSince = now
	s.idle[id] = scan
}

func (s *scans) take(id uint64) (openScan, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	scan, ok := s.idle[id]
	delete(s.idle, id)
	return scan, ok
}

func (s *scans) closeIdle(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.idle)) { // Their order decides who gets the places.
		if scan := s.idle[id]; now-scan.idleSince > scanTimeout {
			scan.close()
			delete(s.idle, id)
		}
	}
}

func (s *scans) closeAll() { s.closeIdle(math.MaxInt64) }

// scan answers with no page if the scan is lost, and the reader starts over.
func (s *Server) scan(ctx context.Context, request *ScanRequest) (_ *Response, err error) {
	var scan openScan
	response, query := &Response{Scan: request.Scan}, request.FileQuery.Query()
	class := s.limits.forLong(query)
	class.key += flow.Key(request.Key)
	if request.Scan == 0 {
		if scan.place, err = s.scans.places.Acquire(ctx, flow.Key(request.Key), 1); err != nil {
			return nil, err
		}
		response.Scan = s.rt.Random() | 1
		scan.view, response.Answers, err = s.answer(ctx, request.Shard, class, query)
	} else {
		var ok bool
		if scan, ok = s.scans.take(request.Scan); !ok {
			return &Response{}, nil
		}
		response.Answers = make([]*catalog.Answer, 1)
		err = s.fillIn(ctx, scan.view, class, []*catalog.Query{query}, response.Answers)
	}
	switch {
	case err != nil:
		scan.place.Release()
		return nil, err
	case response.Answers[0] == nil: // It asks about another file, whose expiry this view can never settle.
		scan.close()
		return &Response{}, nil
	case response.Answers[0].More:
		s.scans.keep(response.Scan, scan, s.rt.Elapsed())
	default:
		scan.close()
	}
	return response, nil
}

// ErrScanLost means that a scan's leader is gone. The layout must be read anew.
var ErrScanLost = errors.New("the view that a layout was being read from is gone")

// Scan visits all pages of a file query, on behalf of an access key. They come from one log index.
func (c *Client) Scan(ctx context.Context, key flow.Key, shard uint32, fileQuery *catalog.FileQuery, visit func(*catalog.Answer) error) error {
	request := &ScanRequest{Shard: shard, FileQuery: fileQuery.CloneVT()}
	if c.Roster().Allows(protocol.SharedScans) {
		request.Key = string(key)
	}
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
		if err = visit(page); !page.More {
			return err
		}
		if request.Scan = response.Scan; err != nil {
			c.giveUpScan(ctx, request)
			return err
		}
		request.FileQuery.From = page.Extents[len(page.Extents)-1].End()
	}
}

// giveUpScan asks for an empty last page, which closes the view. If that fails, scanTimeout does.
func (c *Client) giveUpScan(ctx context.Context, request *ScanRequest) {
	ctx, cancel := c.rt.WithTimeout(context.WithoutCancel(ctx), attemptTimeout)
	defer cancel()
	request.Call, request.FileQuery.From, request.FileQuery.To = c.newCall(), entry.MaxSize, entry.MaxSize
	_, _, _ = c.call(ctx, request.Shard, scanRoute, request, attemptTimeout)
}
