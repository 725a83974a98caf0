package repack

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/placement"
)

// The archive is a model of one shard on hard disks. The real plans decide what is merged and cleaned, and the model
// stands in for the shard and the stores. Work takes no time in it, and files do not grow.
const (
	day, modelTick = int64(24 * time.Hour), int64(30 * time.Second)
	modelStart     = 1000 * day
)

// lifestyle is one kind of files. The times are in days, and zero is never.
type lifestyle struct {
	share, ttl, coldAfter float64
	// anyTTL gives each file its own, up to ttl. deletedAfter is the mean time at which a user deletes one.
	anyTTL, upload bool
	deletedAfter   float64
}

var (
	byRules = []lifestyle{{share: .2, ttl: 7}, {share: .3, ttl: 30}, {share: .3, ttl: 90, coldAfter: 7}, {share: .2, coldAfter: 30}}
	mixed   = []lifestyle{
		{share: .1, ttl: 7}, {share: .2, ttl: 30}, {share: .25, ttl: 90, coldAfter: 7}, {share: .15, ttl: 365, coldAfter: 30},
		{share: .1, coldAfter: 30, deletedAfter: 3000}, {share: .1, upload: true, deletedAfter: 180}, {share: .1, ttl: 180, anyTTL: true},
	}
	atRandom = []lifestyle{{share: 1, upload: true, deletedAfter: 60}}
)

type modelFile struct {
	bytes, expiresAt, coolsAt int64
	code                      entry.Code
	slab                      *modelSlab
}

func (f *modelFile) endsAt() int64 { return min(f.expiresAt, f.coolsAt) }

type modelSlab struct {
	smallSlab
	files []*modelFile
}

type archiveModel struct {
	random *rand.Rand
	// merging is off for the sake of comparison.
	merging bool
	now     int64
	ids     uint64

	slabs, short, partlyDead, mostlyDead map[uint64]*modelSlab
	open                                 map[class]*modelSlab
	// events has the files that go, or go cold, in each tick.
	events map[int64][]func()

	written, rewritten, held, dead, copyBytes, copies int64
	mostDead                                          float64
	longestDead                                       int64
}

func (m *archiveModel) newSlab(code entry.Code) *modelSlab {
	m.ids++
	s := &modelSlab{smallSlab: smallSlab{Hold: &catalog.Hold{Slab: m.ids, Code: code, MadeAt: m.now}, foundAt: time.Duration(m.now)}}
	m.slabs[s.Slab], m.short[s.Slab], m.copies = s, s, m.copies+int64(code.Width())
	return s
}

func (m *archiveModel) put(f *modelFile, s *modelSlab) {
	m.remove(f)
	f.slab, s.files = s, append(s.files, f)
	s.LiveBytes, s.WrittenBytes, s.StoredBytes = s.LiveBytes+f.bytes, s.WrittenBytes+f.bytes, s.Code.Share(s.WrittenBytes+f.bytes)
	s.Chunks, s.EndsAt, s.Until = s.Chunks+1+f.bytes/(8<<20), max(s.EndsAt, f.endsAt()), max(s.Until, f.expiresAt)
	m.held, m.copyBytes = m.held+f.bytes, m.copyBytes+f.bytes*int64(s.Code.Width())/int64(s.Code.Needed())
	if !s.ShorterThan(shortCopy) {
		delete(m.short, s.Slab)
	}
}

func (m *archiveModel) remove(f *modelFile) {
	s := f.slab
	if s == nil {
		return
	}
	f.slab, s.LiveBytes, s.DeadSince, m.dead = nil, s.LiveBytes-f.bytes, cmp.Or(s.DeadSince, m.now), m.dead+f.bytes
	if m.partlyDead[s.Slab] = s; 2*s.LiveBytes < s.WrittenBytes {
		m.mostlyDead[s.Slab] = s
	}
	if s.LiveBytes == 0 {
		for _, set := range []map[uint64]*modelSlab{m.slabs, m.short, m.partlyDead, m.mostlyDead} {
			delete(set, s.Slab)
		}
		m.held, m.dead, m.copies = m.held-s.WrittenBytes, m.dead-s.WrittenBytes, m.copies-int64(s.Code.Width())
		m.copyBytes -= s.WrittenBytes * int64(s.Code.Width()) / int64(s.Code.Needed())
		m.longestDead = max(m.longestDead, m.now-s.DeadSince)
	}
}

// repack writes a file as the repacker does one that is due.
func (m *archiveModel) repack(f *modelFile) {
	c := class{code: f.code, small: f.bytes < catalog.LargeExtent, lifetime: magnitude(f.endsAt() - m.now)}
	if s := m.open[c]; s == nil || s.LiveBytes == 0 || s.StoredBytes >= placement.LongestSlab {
		m.open[c] = m.newSlab(f.code)
	}
	m.put(f, m.open[c])
}

func (m *archiveModel) at(when int64, event func()) {
	if when < modelStart+10*365*day {
		tick := max(when/modelTick, m.now/modelTick) + 1
		m.events[tick] = append(m.events[tick], event)
	}
}

// add makes a file of 5 MB on average.
func (m *archiveModel) add(styles []lifestyle) {
	style := styles[0]
	for lot, i := m.random.Float64(), 0; lot > 0 && i < len(styles); i++ {
		style, lot = styles[i], lot-styles[i].share
	}
	after := func(days float64) int64 {
		if days == 0 {
			return entry.Never
		}
		return m.now + int64(min(days, 36500)*float64(day))
	}
	if style.anyTTL {
		style.ttl *= 1 - m.random.Float64()
	}
	f := &modelFile{bytes: 1 + int64(min(3.03e6*math.Exp(m.random.NormFloat64()), 100e6)), expiresAt: after(style.ttl), coolsAt: after(style.coldAfter)}
	if m.written += f.bytes; style.upload {
		m.put(f, m.newSlab(f.code))
	} else {
		m.repack(f)
	}
	m.at(min(f.expiresAt, after(style.deletedAfter*m.random.ExpFloat64())), func() { m.remove(f) })
	m.at(f.coolsAt, func() {
		if f.code, f.coolsAt = entry.WidestCode, entry.Never; f.slab != nil {
			m.repack(f)
		}
	})
}

func (s *modelSlab) residents() []*modelFile {
	return slices.DeleteFunc(slices.Clone(s.files), func(f *modelFile) bool { return f.slab != s })
}

func (m *archiveModel) relocate(holds []*catalog.Hold) {
	var files []*modelFile
	for _, hold := range holds {
		files = append(files, m.slabs[hold.Slab].residents()...)
	}
	slices.SortStableFunc(files, func(a, b *modelFile) int { return cmp.Compare(a.endsAt(), b.endsAt()) })
	for _, run := range partedByEnds(files, (*modelFile).endsAt, m.now) {
		s := m.newSlab(holds[0].Code)
		for _, f := range run {
			m.put(f, s)
			m.rewritten += f.bytes
		}
	}
}

func inOrder(slabs map[uint64]*modelSlab) (sorted []*modelSlab) {
	for _, id := range slices.Sorted(maps.Keys(slabs)) {
		sorted = append(sorted, slabs[id])
	}
	return sorted
}

func (m *archiveModel) evacuateAndMerge() {
	for _, s := range inOrder(m.mostlyDead) {
		if !s.EndsSoon(m.now) {
			for _, f := range s.residents() {
				m.repack(f)
				m.rewritten += f.bytes
			}
		}
	}
	clear(m.open)
	plan, known := mergePlan{now: time.Duration(m.now), shardTime: m.now, heaviest: placement.LongestSlab}, []*smallSlab(nil)
	if m.merging {
		plan.shortLength = shortCopy
	}
	for id, s := range m.short {
		if known = append(known, &s.smallSlab); !m.merging && !isSmall(s.Hold) {
			delete(m.short, id)
		}
	}
	for _, merge := range plan.of(known) {
		m.relocate(holdsOf(merge.slabs))
	}
}

func (m *archiveModel) clean() {
	budget, overdue := deadBudget{heldBytes: m.held}, []*smallSlab(nil)
	for _, s := range inOrder(m.partlyDead) {
		if isOverdue(s.Hold, m.now) {
			overdue = append(overdue, &s.smallSlab)
		} else {
			budget.add(s.Hold, false, m.now)
		}
	}
	for _, holds := range slices.Concat(refillings(overdue, m.now), refillings(budget.excess(), m.now)) {
		m.relocate(holdsOf(holds))
	}
}

// runArchive writes so many bytes a day. The share of dead bytes counts from the second week on, when there is something to compare with.
func runArchive(styles []lifestyle, bytesADay float64, days int64, merging bool) *archiveModel {
	set := func() map[uint64]*modelSlab { return map[uint64]*modelSlab{} }
	m := &archiveModel{
		random: rand.New(rand.NewPCG(1, 2)), merging: merging, now: modelStart, slabs: set(), short: set(), partlyDead: set(), mostlyDead: set(),
		open: map[class]*modelSlab{}, events: map[int64][]func(){},
	}
	for ; m.now < modelStart+days*day; m.now += modelTick {
		clear(m.open)
		for _, event := range m.events[m.now/modelTick] {
			event()
		}
		delete(m.events, m.now/modelTick)
		for float64(m.written) < bytesADay*float64(m.now-modelStart)/float64(day) {
			m.add(styles)
		}
		if m.now%int64(5*time.Minute) == 0 {
			m.evacuateAndMerge()
		}
		if m.now%int64(routinePause) == 0 && m.now > modelStart+7*day {
			if m.mostDead = max(m.mostDead, float64(m.dead)/float64(m.held)); merging {
				m.clean()
			}
		}
	}
	return m
}

func (m *archiveModel) meanCopy() float64 { return float64(m.copyBytes) / float64(m.copies) }

func TestAnArchiveOfMixedLifetimesKeepsLongSlabsAndFewDeadBytes(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	for name, styles := range map[string][]lifestyle{"by rules": byRules, "mixed": mixed, "at random": atRandom} {
		m := runArchive(styles, 2e9, 80, true)
		rewrites := float64(m.rewritten) / float64(m.written)
		if m.meanCopy() < shortCopy || m.mostDead > 0.15 || m.longestDead > int64(deadPatience)+2*day || rewrites > 5 {
			t.Errorf("%s: copies of %.0f MB, %.3f dead for up to %d days, %.1f rewrites", name, m.meanCopy()/1e6, m.mostDead, m.longestDead/day, rewrites)
		}
	}
}

// BenchmarkArchive runs one shard for 400 days. Rewrites do not count a file's first writing, or its going cold.
func BenchmarkArchive(b *testing.B) {
	for i, styles := range [][]lifestyle{byRules, mixed, atRandom} {
		for _, gigabytesADay := range []float64{2, 20, 200} {
			for _, merging := range []bool{false, true} {
				b.Run(fmt.Sprintf("%s/GB=%.0f/merging=%v", []string{"rules", "mixed", "random"}[i], gigabytesADay, merging), func(b *testing.B) {
					for b.Loop() {
						m := runArchive(styles, gigabytesADay*1e9, 400, merging)
						b.ReportMetric(float64(m.held-m.dead)/1e12, "TB")
						b.ReportMetric(m.meanCopy()/1e6, "MB/copy")
						b.ReportMetric(100*m.mostDead, "%dead-at-most")
						b.ReportMetric(100*float64(m.dead)/float64(m.held), "%dead")
						b.ReportMetric(float64(m.rewritten)/float64(m.written), "rewrites")
						b.ReportMetric(float64(m.longestDead)/float64(day), "days-dead")
					}
				})
			}
		}
	}
}
