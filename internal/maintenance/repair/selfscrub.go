package repair

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// A pass is paced for scrubPass, which leaves a month some slack for repairs and restarts.
	scrubPass = 25 * 24 * time.Hour
	// A pass asks each shard, so the more stores there are, the longer each pauses between two.
	scrubPausePerStore, longestScrubPause = time.Second, time.Hour
	// scrubbedAtOnce is how many copies' records are fetched together.
	scrubbedAtOnce    = 1024
	recordsTimeout    = 20 * time.Second
	scrubRetryPause   = 10 * time.Second
	mostPutOffCopies  = 1 << 20
	scrubPositionFile = "scrub"
	// The position is saved after each savePause, but not beyond damage of which the shard has yet to hear. That has tellingTime to ask.
	savePause, tellingTime = time.Minute, 10 * time.Minute
)

// Scrubber reads all of one store's copies, slowly and for ever. See journal/scrubbing.md.
type Scrubber struct {
	Runtime task.Runtime
	Meta    *meta.Client
	Logger  *slog.Logger
	// Name and Inventory are the store's.
	Name      string
	Inventory store.Inventory
	// Memory keeps its position over a restart.
	Memory disk.Dir

	pace flow.Rate
	// putOff are the copies whose shards did not answer.
	putOff []slab.ID
	// untold is the damage that a restart would make the store forget.
	untold  []finding
	saved   uint64
	savedAt time.Duration
}

type finding struct {
	id slab.ID
	at time.Duration
}

// Run works until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	if file, err := disk.ReadFile(s.Memory, scrubPositionFile); err == nil {
		if content, intact := disk.CutChecksum(file); intact && len(content) == 8 {
			s.saved = binary.BigEndian.Uint64(content)
		}
	}
	s.savedAt = s.Runtime.Elapsed()
	// The first pause is short, or a store of a large cluster might restart before each pass.
	for from, longest := s.saved, savePause; ; {
		pause := min(max(time.Duration(s.Meta.Roster().Count(config.Store))*scrubPausePerStore, scrubRoundPause), longest)
		if !task.Sleep(ctx, s.Runtime, pause-task.Jitter(s.Runtime, pause/4)) {
			return
		}
		if s.Meta.InTouch() {
			s.pass(ctx, from)
			from, longest = 0, longestScrubPause
		}
	}
}

// pass leaves the copies that are made during it to the next. A busy store gets them faster than they are read.
func (s *Scrubber) pass(ctx context.Context, from uint64) {
	var page []slab.ID
	reached := func(position uint64) { s.reach(ctx, position) }
	for id := range s.Inventory.CopiesFrom(slab.ID{Slab: from}) {
		if page = append(page, id); len(page) == scrubbedAtOnce {
			if s.scrubAll(ctx, page, reached); ctx.Err() != nil {
				return
			}
			page = nil
			s.retry(ctx)
		}
	}
	s.scrubAll(ctx, page, reached)
	if s.putOff = nil; ctx.Err() == nil {
		reached(0)
	}
}

// retry takes a page of those that were put off, from the shards that are back. The next pass may be a month away.
func (s *Scrubber) retry(ctx context.Context) {
	var page []slab.ID
	s.putOff = slices.DeleteFunc(s.putOff, func(id slab.ID) bool {
		take := len(page) < scrubbedAtOnce && !s.Meta.IsDown(entry.ShardOf(id.Slab))
		if take {
			page = append(page, id)
		}
		return take
	})
	s.scrubAll(ctx, page, func(uint64) {})
}

func (s *Scrubber) scrubAll(ctx context.Context, page []slab.ID, reached func(slab uint64)) {
	for len(page) > 0 && !s.Meta.InTouch() {
		if !task.Sleep(ctx, s.Runtime, scrubRetryPause) {
			return
		}
	}
	var ids []uint64
	for _, id := range page {
		if !s.Meta.IsDown(entry.ShardOf(id.Slab)) {
			ids = append(ids, id.Slab)
		}
	}
	asking, cancel := s.Runtime.WithTimeout(ctx, recordsTimeout)
	records, _ := s.Meta.Slabs(asking, ids) // A silent shard has no timeline in them.
	cancel()
	for _, id := range page {
		timeline, answered := records.Timelines[entry.ShardOf(id.Slab)]
		if ctx.Err() != nil {
			return
		} else if !answered && len(s.putOff) < mostPutOffCopies {
			s.putOff = append(s.putOff, id)
		}
		// Slabs that are not sealed are read too: with a store down and none to spare, they stay unsealed.
		record, own := records.Found[id.Slab], &catalog.Copy{Store: s.Name, Id: id.Copy}
		if record.Final() && slices.ContainsFunc(record.Copies, own.EqualVT) {
			s.scrub(ctx, timeline, inventory.Shape(record, own))
		}
		if s.Inventory.IsDamaged(id) {
			s.untold = append(s.untold, finding{id, s.Runtime.Elapsed()})
		}
		reached(id.Slab)
	}
}

func (s *Scrubber) scrub(ctx context.Context, timeline uint64, shape *store.ShapeRequest) {
	usage, leastBytes := s.Inventory.Usage(), int64(0)
	if s.Meta.Roster().Node(s.Name).GetHardDisk() {
		leastBytes = leastHardDiskBytes
	}
	pace := scrubPaceFor(usage.StoredBytes, usage.Copies, leastBytes)
	wait := func(cost time.Duration) {
		if delay := s.pace.Reserve(s.Runtime.Elapsed(), cost); delay > 0 {
			task.Sleep(ctx, s.Runtime, delay)
		}
	}
	wait(pace.beyondBytes(shape.Shape.Length))
	for tries := 1; ; tries++ {
		err := s.Inventory.Scrub(ctx, timeline, shape, func(bytes int64) { wait(flow.Cost(bytes, pace.bytesPerSecond)) })
		if err == nil || ctx.Err() != nil {
			return
		} else if tries == mostScrubTries {
			s.Logger.Warn("the scrub passes over a copy that it cannot read", "slab", shape.Id.Slab, "cause", err)
			return
		}
		task.Sleep(ctx, s.Runtime, scrubRetryPause)
	}
}

// scrubPace gets through a store in a scrubPass, whatever the lengths of its copies.
type scrubPace struct {
	bytesPerSecond float64
	leastPerCopy   time.Duration
}

func scrubPaceFor(storedBytes, copies, leastBytes int64) scrubPace {
	least := max(leastScrubPause, flow.Cost(leastBytes, scrubBytesPerSecond))
	least = min(least, scrubPass/2/time.Duration(max(copies, 1)))
	left := scrubPass - least*time.Duration(copies)
	return scrubPace{max(float64(storedBytes)/left.Seconds(), scrubBytesPerSecond), least}
}

// beyondBytes is what a short copy costs besides the time of its bytes.
func (p scrubPace) beyondBytes(length int64) time.Duration {
	return max(p.leastPerCopy-flow.Cost(length, p.bytesPerSecond), 0)
}

// reach notes that the scrub has come to a slab.
func (s *Scrubber) reach(ctx context.Context, position uint64) {
	if s.Runtime.Elapsed()-s.savedAt < savePause {
		return
	}
	s.forgetTold(ctx)
	if len(s.untold) > 0 {
		position = slices.MinFunc(s.untold, func(a, b finding) int { return cmp.Compare(a.id.Slab, b.id.Slab) }).id.Slab
	}
	if position != s.saved && disk.Replace(s.Memory, scrubPositionFile, disk.WithChecksum(binary.BigEndian.AppendUint64(nil, position))) == nil {
		s.saved = position
	}
	s.savedAt = s.Runtime.Elapsed()
}

func (s *Scrubber) forgetTold(ctx context.Context) {
	var ids []uint64
	for _, found := range s.untold {
		ids = append(ids, found.id.Slab)
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, recordsTimeout)
	defer cancel()
	records, _ := s.Meta.Slabs(ctx, ids) // A silent shard has heard nothing.
	s.untold = slices.DeleteFunc(s.untold, func(found finding) bool {
		return records.Suspect[found.id.Slab] || !s.Inventory.IsDamaged(found.id) || s.Runtime.Elapsed()-found.at >= tellingTime
	})
}
