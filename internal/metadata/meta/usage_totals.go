package meta

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// usageLife is how long a shard's report counts. It outlasts an election and a lost report.
	usageLife = 10 * time.Second
	// usageGathering is how long a new leader of the root group takes to hear from all shards.
	usageGathering = longestUsagePause + time.Second
	// totalsLife keeps any number of questions from costing more than a few additions a second.
	totalsLife = 200 * time.Millisecond
)

// usageReports are the shards' latest reports, in the memory of the root group's leader. A new leader starts without any.
type usageReports struct {
	mu sync.Mutex
	// term is that of the root group, and since is when it was first met.
	term   uint64
	since  time.Duration
	shards map[uint32]heardUsage
	// totals is never changed once it is made.
	totals   map[string]*catalog.Usage
	whole    bool
	summedAt time.Duration
	// silent are the shards that totals lacks. withSilent is nil until it is needed.
	silent     []uint32
	withSilent map[string]*catalog.Usage
}

type heardUsage struct {
	*ShardUsage
	at time.Duration
}

// enter drops the reports of any other term, and returns how long this one has lasted.
func (r *usageReports) enter(term uint64, now time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.shards == nil || r.term != term {
		r.term, r.since, r.shards, r.totals = term, now, map[uint32]heardUsage{}, nil
	}
	return now - r.since
}

func (r *usageReports) hear(reports []*ShardUsage, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	keepLatest(r.shards, reports, now)
}

// keepLatest ignores a deposed leader. A shard whose log has gone back is heard again once its last report has lapsed.
func keepLatest(shards map[uint32]heardUsage, reports []*ShardUsage, now time.Duration) {
	for _, report := range reports {
		if last := shards[report.Shard]; report.Index >= last.GetIndex() || now-last.at > usageLife {
			shards[report.Shard] = heardUsage{report, now}
		}
	}
}

func addUsage(totals map[string]*catalog.Usage, more ...*catalog.Usage) {
	for _, u := range more {
		if totals[u.Bucket] == nil {
			totals[u.Bucket] = catalog.NewUsage(u.Bucket)
		}
		totals[u.Bucket].Add(u)
	}
}

// charged is the last sum, with the silent shards' last reports, or else what the root group has stored of them.
func (r *usageReports) charged(stored kv.Reader) map[string]*catalog.Usage {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.silent) == 0 {
		return r.totals
	}
	if r.withSilent != nil {
		return r.withSilent
	}
	r.withSilent = map[string]*catalog.Usage{}
	addUsage(r.withSilent, slices.Collect(maps.Values(r.totals))...)
	for _, shard := range r.silent {
		if report, heard := r.shards[shard]; heard {
			addUsage(r.withSilent, report.Buckets...)
			continue
		}
		for _, b := range loadCharges(stored, shard).Buckets {
			addUsage(r.withSilent, &catalog.Usage{Bucket: b.Name, Bytes: &catalog.Sum{Low: uint64(b.Bytes)}})
		}
	}
	return r.withSilent
}

func (r *usageReports) sum(shards int, now time.Duration) (totals map[string]*catalog.Usage, whole bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.totals != nil && now-r.summedAt < totalsLife {
		return r.totals, r.whole
	}
	r.totals, r.whole, r.summedAt = map[string]*catalog.Usage{}, true, now
	r.silent, r.withSilent = nil, nil
	for shard := uint32(1); int(shard) <= shards; shard++ {
		report, heard := r.shards[shard]
		if !heard || now-report.at > usageLife {
			r.whole, r.silent = false, append(r.silent, shard)
			continue
		}
		r.whole = r.whole && report.Whole
		addUsage(r.totals, report.Buckets...)
	}
	return r.totals, r.whole
}

// peekRoot also returns how long this node has led the root group. If another node leads it, the error names that one.
func (s *Server) peekRoot() (*raftgroup.View, time.Duration, error) {
	view, err := s.host.Peek(roster.RootGroup)
	if err != nil {
		return nil, 0, err
	}
	term, _ := s.host.Leading(roster.RootGroup)
	return view, s.usage.enter(term, s.rt.Elapsed()), nil
}

func (s *Server) hearUsage(_ context.Context, request *UsageRequest) (*Response, error) {
	view, _, err := s.peekRoot()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	s.usage.hear(request.Shards, s.rt.Elapsed())
	_, whole := s.usage.sum(s.cluster.Shards, s.rt.Elapsed())
	totals, full := s.usage.charged(view), &catalog.FullBuckets{}
	for _, settings := range s.client.Roster().RuleSet.GetSettings() {
		if quota := settings.GetQuotaBytes(); quota > 0 && totals[settings.Bucket].Charged() >= quota {
			full.Buckets = append(full.Buckets, &catalog.FullBucket{Bucket: settings.Bucket, QuotaBytes: quota})
		}
	}
	return &Response{Usage: &UsageTotals{Whole: whole, Full: full}}, nil
}

// fullAfter returns the list that is to replace a shard's. Totals that lack a shard can show
// that a bucket is full, but not that it has room again. It may be called on nil.
func (t *UsageTotals) fullAfter(before *catalog.FullBuckets) *catalog.FullBuckets {
	all := t.GetFull().GetBuckets()
	if !t.GetWhole() {
		all = slices.Concat(all, before.Buckets)
		slices.SortStableFunc(all, func(a, b *catalog.FullBucket) int { return cmp.Compare(a.Bucket, b.Bucket) })
		all = slices.CompactFunc(all, func(a, b *catalog.FullBucket) bool { return a.Bucket == b.Bucket })
	}
	return &catalog.FullBuckets{Buckets: all}
}

func (s *Server) tellUsage(_ context.Context, request *UsageRequest) (*Response, error) {
	view, led, err := s.peekRoot()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	totals, whole := s.usage.sum(s.cluster.Shards, s.rt.Elapsed())
	return &Response{Usage: &UsageTotals{Whole: whole, Gathering: !whole && led < usageGathering, Bucket: totals[request.Bucket]}}, nil
}

// Usage returns what the buckets that are not empty have, if this node leads the root group and has heard from
// all shards. The caller must not change it.
func (s *Server) Usage() (byBucket map[string]*catalog.Usage, known bool) {
	if _, leading := s.host.Leading(roster.RootGroup); !leading {
		return nil, false
	}
	return s.usage.sum(s.cluster.Shards, s.rt.Elapsed())
}

// Usage returns what a bucket had a moment ago. That is nil if it is not known: while a shard
// is down or still counting.
func (c *Client) Usage(ctx context.Context, bucket string) (*catalog.Usage, error) {
	for deadline := c.rt.Elapsed() + retryTimeout; ; {
		response, _, err := c.call(ctx, roster.RootGroup, usageRoute, &UsageRequest{Bucket: bucket}, attemptTimeout)
		totals := response.GetUsage()
		if totals.GetWhole() {
			return cmp.Or(totals.Bucket, catalog.NewUsage(bucket)), nil
		}
		if !totals.GetGathering() || c.rt.Elapsed() > deadline || !task.Sleep(ctx, c.rt, totalsLife) {
			return nil, err
		}
	}
}
