package repack

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
)

// A writer leaves its slab after half a minute, however little is in it. So a shard's repacker merges small slabs,
// by size tiers, and the number of slabs follows the bytes and not the time. A merge is ordinary swaps into one new
// slab. It deletes nothing: the old slabs go as any do whose last byte has died. See journal/small-slabs.md.
const (
	surveyPause = 20 * time.Second
	// A shard is surveyed for watchLength after its last repack, and all its holds once in a routinePause.
	watchLength = 3 * time.Minute
	// A slab that is still open after longestOpening is found only by that routine.
	longestOpening = 4 * chunks.LongestSlabAge

	// Small slabs gather until there are gatheredSlabs of a class, or no new one has come for gatheringPause.
	gatheredSlabs  = 12
	gatheringPause = 3 * chunks.LongestSlabAge / 2
	// A slab that will be gone this soon is not worth merging.
	shortestMergedLife = 10 * time.Minute

	mergesAtOnce, slabsInAMerge = 4, 256
	// rememberedSlabs is where a survey stops, until some of them are merged.
	rememberedSlabs = catalog.MaxPage
)

// merger is what a repacker remembers about small slabs. Losing it only costs time.
type merger struct {
	*Repacker
	name  string
	jobs  *task.Jobs[uint32]
	turns *flow.Limit
	// shards has an entry for each shard.
	shards []smallSlabs
}

// smallSlabs belongs to its shard's job while one is running, except for the times.
type smallSlabs struct {
	surveyAt, watchEnd, routineAt atomic.Int64

	known map[uint64]*smallSlab
	// A survey begins after the id from. next was the shard's newest id at nextAt, and is the from of later surveys.
	from, next uint64
	nextAt     time.Duration
}

type smallSlab struct {
	*catalog.Hold
	foundAt time.Duration
	// tries counts its merges. One that cannot be emptied must not have others rewritten again and again.
	tries int
}

func (r *Repacker) newMerger(name string) *merger {
	return &merger{
		Repacker: r, name: name, jobs: task.NewJobs[uint32](r.rt), turns: flow.NewSemaphore(r.rt, mergesAtOnce),
		shards: make([]smallSlabs, r.meta.Shards()+1),
	}
}

// startIfDue takes what a poll has learned about a shard. New files come first, and so does making room in a full cluster.
func (m *merger) startIfDue(ctx context.Context, backlog *meta.Backlog) {
	s, shard, now := &m.shards[backlog.Shard], backlog.Shard, m.rt.Elapsed()
	if backlog.Due {
		s.watchEnd.Store(int64(now + watchLength))
	}
	if int64(now) < s.surveyAt.Load() || int64(now) >= s.watchEnd.Load() && int64(now) < s.routineAt.Load() {
		return
	}
	s.surveyAt.Store(int64(now + surveyPause))
	if nodes := m.meta.Roster(); rank(nodes, m.name, shard) != 0 {
		s.routineAt.Store(0) // Its next turn begins with all holds.
	} else if !placement.Full(nodes) && m.throttle.overdue(shard) <= unthrottledAfter {
		m.jobs.Start(shard, func() { m.paced(ctx, shard, func() error { return m.mergeShard(ctx, shard, s) }) })
	}
}

func (m *merger) mergeShard(ctx context.Context, shard uint32, s *smallSlabs) error {
	turn, err := m.turns.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	shardTime, err := m.findSmall(ctx, shard, s)
	if shardTime == 0 {
		s.watchEnd.Store(int64(m.rt.Elapsed() + watchLength))
		return err
	}
	for _, slabs := range s.plan(m.rt.Elapsed(), shardTime, placement.ShortestSlabLimit(m.meta.Roster())) {
		s.watchEnd.Store(int64(m.rt.Elapsed() + watchLength))
		err = errors.Join(err, m.merge(ctx, shard, slabs))
	}
	return err
}

// findSmall brings the known slabs up to date. It returns the shard's time, or zero if it failed or repacking is paused.
func (m *merger) findSmall(ctx context.Context, shard uint32, s *smallSlabs) (shardTime int64, _ error) {
	now := m.rt.Elapsed()
	if int64(now) >= s.routineAt.Load() {
		s.known, s.from, s.next, s.nextAt = map[uint64]*smallSlab{}, 0, 0, 0
		s.routineAt.Store(int64(now + routinePause))
	}
	if err := m.forgetEmptied(ctx, shard, s); err != nil {
		return 0, err
	}
	for after := s.from; ; {
		answer, err := m.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_SmallHolds{SmallHolds: &catalog.Page{After: after}}})
		if err != nil || answer.Outcome() != catalog.Outcome_OUTCOME_DONE {
			return 0, err
		}
		for _, hold := range answer.Holds {
			if s.known[hold.Slab] == nil && hold.Until-answer.Now >= int64(shortestMergedLife) {
				s.known[hold.Slab] = &smallSlab{Hold: hold, foundAt: now}
				s.watchEnd.Store(int64(now + watchLength))
			}
		}
		switch after = answer.LastId; {
		case answer.More && len(s.known) < rememberedSlabs:
			continue
		case answer.More:
			s.from = after
		case s.next == 0 || now-s.nextAt >= longestOpening:
			s.from, s.next, s.nextAt = max(s.from, s.next), after, now
		}
		return answer.Now, nil
	}
}

func (m *merger) forgetEmptied(ctx context.Context, shard uint32, s *smallSlabs) error {
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(s.known)), catalog.MaxPage) {
		answer, err := m.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Holds{Holds: &catalog.SlabIDs{Ids: ids}}})
		if err != nil {
			return err
		}
		holds := map[uint64]*catalog.Hold{}
		for _, hold := range answer.Holds {
			holds[hold.GetSlab()] = hold
		}
		for _, id := range ids {
			if s.known[id].Hold = holds[id]; !lives(holds[id]) {
				delete(s.known, id)
			}
		}
	}
	return nil
}

// plan returns the sets of slabs that are to become one each, of at most the given weight.
func (s *smallSlabs) plan(now time.Duration, shardTime, heaviest int64) (merges [][]*smallSlab) {
	var classes []class
	members := map[class][]*smallSlab{}
	for _, slab := range slices.SortedFunc(maps.Values(s.known), func(a, b *smallSlab) int {
		return cmp.Or(cmp.Compare(a.Weight(), b.Weight()), cmp.Compare(a.Slab, b.Slab))
	}) {
		if slab.tries >= mostPasses || slab.Sparse || slab.Until-shardTime < int64(shortestMergedLife) {
			continue
		}
		c := class{code: slab.Code, lifetime: magnitude(slab.Until - shardTime)}
		if members[c] == nil {
			classes = append(classes, c)
		}
		members[c] = append(members[c], slab)
	}
	isNew := func(slab *smallSlab) bool { return now-slab.foundAt < gatheringPause }
	for _, c := range classes {
		for rest := members[c]; len(rest) >= gatheredSlabs || !slices.ContainsFunc(rest, isNew); {
			count := mergeable(rest, min(heaviest/2, planBytes))
			if count == 0 {
				break
			}
			merges, rest = append(merges, rest[:count]), rest[count:]
		}
	}
	return merges
}

// mergeable returns how many of the lightest slabs to merge: as many as leave the heaviest at most two thirds of the
// result. So each rewrite lets a byte's slab grow by half or more, and each slab that stays outweighs all lighter ones twice.
func mergeable(byWeight []*smallSlab, heaviest int64) (count int) {
	lighter := int64(0)
	for i, slab := range byWeight[:min(len(byWeight), slabsInAMerge)] {
		if lighter+slab.Weight() > heaviest {
			break
		}
		if slab.Weight() <= 2*lighter {
			count = i + 1
		}
		lighter += slab.Weight()
	}
	return count
}

// merge moves all that lives in some slabs to a slab of its own. Sorted into classes again, it might make as many as it empties.
func (m *merger) merge(ctx context.Context, shard uint32, slabs []*smallSlab) error {
	if err := m.session.Ensure(ctx, shard); err != nil {
		return err
	}
	ids := make([]uint64, len(slabs))
	for i, slab := range slabs {
		ids[i] = slab.Slab
	}
	slices.Sort(ids) // What was written together stays together.
	byCode := map[entry.Code]*chunks.SlabWriter{}
	_, err := m.moveResidents(ctx, shard, ids, func(answer *catalog.Answer, x *entry.Extent) *swap {
		s := m.newMove(answer, x, Tiered)
		if byCode[s.code] == nil {
			byCode[s.code] = m.chunks.NewPackWriter(s.code, shard)
		}
		s.slabWriter = byCode[s.code]
		return s
	})
	for _, code := range slices.Sorted(maps.Keys(byCode)) {
		byCode[code].Close()
	}
	unread, _ := errors.AsType[*chunks.ReadError](err)
	for _, slab := range slabs {
		if err == nil || unread != nil && slices.Contains(unread.Slabs, slab.Slab) {
			slab.tries++
		}
	}
	return err
}
