package repack

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
)

// A writer leaves its slab after half a minute, however little is in it. So a shard's repacker merges small slabs
// (mergeplan.go), and the number of slabs follows the bytes and not the time. See journal/small-slabs.md.
const (
	surveyPause = 20 * time.Second
	// A shard is surveyed for watchLength after its last write or repack, and all its holds once in a routinePause.
	watchLength = 3 * time.Minute
	// A slab that is still open after longestOpening is found only by that routine.
	longestOpening = 4 * chunks.LongestSlabAge
	// rememberedSlabs is where a survey stops, until some of them are merged.
	rememberedSlabs = catalog.MaxPage

	_ = uint64(watchLength - quietPause - 2*surveyPause) // Asserts that a survey sees a shard's slabs go quiet.
)

// merger is what a repacker remembers about small slabs. Losing it only costs time.
type merger struct {
	*relocator
	name string
	jobs *task.Jobs[uint32]
	// shards has an entry for each shard.
	shards []smallSlabs
}

// smallSlabs belongs to its shard's job while one is running, except for the times.
type smallSlabs struct {
	surveyAt, watchEnd, routineAt, writtenBytes atomic.Int64

	known map[uint64]*smallSlab
	// A survey begins after the id from. next was the shard's newest id at nextAt, and is the from of later surveys.
	from, next uint64
	nextAt     time.Duration
	// onHardDisks is what the known slabs were surveyed for.
	onHardDisks bool
}

type smallSlab struct {
	*catalog.Hold
	foundAt time.Duration
	// tries counts its merges. One that cannot be emptied must not have others rewritten again and again.
	tries int
	// pinned is set while a long read keeps it.
	pinned bool
}

func (r *relocator) newMerger(name string) *merger {
	return &merger{relocator: r, name: name, jobs: task.NewJobs[uint32](r.rt), shards: make([]smallSlabs, r.meta.Shards()+1)}
}

// startIfDue takes what a poll has learned about a shard. New files come first, and so does making room in a full cluster.
func (m *merger) startIfDue(ctx context.Context, backlog *meta.Backlog) {
	s, shard, now := &m.shards[backlog.Shard], backlog.Shard, m.rt.Elapsed()
	// An upload needs no repack, but its slabs may be too short for a hard disk.
	if written := s.writtenBytes.Swap(backlog.WrittenBytes) != backlog.WrittenBytes; backlog.Due || written && m.forHardDisks() {
		s.watchEnd.Store(int64(now + watchLength))
	}
	if int64(now) < s.surveyAt.Load() || int64(now) >= s.watchEnd.Load() && int64(now) < s.routineAt.Load() {
		return
	}
	s.surveyAt.Store(int64(now + surveyPause))
	if nodes := m.meta.Roster(); rank(nodes, m.name, shard) != 0 {
		s.routineAt.Store(0) // Its next turn begins with all holds.
	} else if m.hasLeisure(shard) {
		m.jobs.Start(shard, func() { m.paced(ctx, shard, func() error { return m.mergeShard(ctx, shard, s) }) })
	}
}

func (m *merger) mergeShard(ctx context.Context, shard uint32, s *smallSlabs) error {
	shardTime, err := m.findSmall(ctx, shard, s)
	if shardTime == 0 {
		s.watchEnd.Store(int64(m.rt.Elapsed() + watchLength))
		return err
	}
	nodes, shortLength := m.meta.Roster(), m.shortLength()
	plan := mergePlan{now: m.rt.Elapsed(), shardTime: shardTime, heaviest: placement.ShortestSlabLimit(nodes), crowded: len(s.known) >= rememberedSlabs}
	if s.onHardDisks {
		plan.shortLength = shortLength
	}
	for _, merge := range plan.of(slices.Collect(maps.Values(s.known))) {
		if code := merge.slabs[0].Code; !merge.bulk || m.mayMoveInBulk(m.name, shard, code) && m.keepsWidth(code) && m.shortLength() >= shortLength {
			err = errors.Join(err, m.merge(ctx, shard, merge))
		}
		s.watchEnd.Store(int64(m.rt.Elapsed() + watchLength))
	}
	return err
}

func (m *merger) merge(ctx context.Context, shard uint32, merge plannedMerge) error {
	what := relocation{holds: holdsOf(merge.slabs), bulk: merge.bulk}
	if merge.bulk {
		what.narrowest = what.holds[0].Code
	}
	err := m.relocate(ctx, shard, what)
	unread, _ := errors.AsType[*chunks.ReadError](err)
	for _, slab := range merge.slabs {
		if err == nil || unread != nil && slices.Contains(unread.Slabs, slab.Slab) {
			slab.tries++
		}
	}
	return err
}

// findSmall brings the known slabs up to date. It returns the shard's time, or zero if it failed or repacking is paused.
func (m *merger) findSmall(ctx context.Context, shard uint32, s *smallSlabs) (shardTime int64, _ error) {
	now, shorterThan := m.rt.Elapsed(), int64(0)
	if m.forHardDisks() {
		shorterThan = shortCopy
	}
	if onHardDisks := shorterThan != 0; int64(now) >= s.routineAt.Load() || onHardDisks != s.onHardDisks {
		s.known, s.from, s.next, s.nextAt, s.onHardDisks = map[uint64]*smallSlab{}, 0, 0, 0, onHardDisks
		s.routineAt.Store(int64(now + routinePause))
	}
	if err := m.forgetEmptied(ctx, shard, s); err != nil {
		return 0, err
	}
	for after := s.from; ; {
		answer, err := m.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_SmallHolds{SmallHolds: &catalog.Page{After: after, ShorterThan: shorterThan}}})
		if err != nil || answer.Outcome() != catalog.Outcome_OUTCOME_DONE {
			return 0, err
		}
		for _, hold := range answer.Holds {
			if s.known[hold.Slab] == nil && worthMerging(hold, answer.Now) {
				s.known[hold.Slab] = &smallSlab{Hold: hold, foundAt: now, pinned: answer.Pins(hold)}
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
			if s.known[id].Hold, s.known[id].pinned = holds[id], answer.Pins(holds[id]); !lives(holds[id]) {
				delete(s.known, id)
			} else if s.known[id].pinned {
				s.watchEnd.Store(int64(m.rt.Elapsed() + watchLength))
			}
		}
	}
	return nil
}
