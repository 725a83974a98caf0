package placement_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/btree"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
)

// queuedRebuild is a model of a rebuild on hard disks, with the real placement and pace. As in the real one, about one copy
// for each store is under way, a store makes two at a time, and each reads a block from its sources before it writes that.
// The network and the commits take no time.
type queuedRebuild struct {
	code       entry.Code
	usersShare float64
	// sparing has a stripe's fetch leave out its slowest source.
	sparing bool

	now     time.Duration
	events  *btree.BTreeG[modelEvent]
	serial  int
	nextAt  map[string]time.Duration
	running map[string]int
	waiting map[string][]*modelFetch
	// ended is called for each copy that is complete.
	ended func()
}

const modelBlock, modelBlocks, fetchesAtOnce = 2 << 20, 32, 2

type modelEvent struct {
	at     time.Duration
	serial int
	do     func()
}

type modelFetch struct {
	target  string
	sources []string
	took    map[string]time.Duration
	blocks  int
}

func (m *queuedRebuild) after(delay time.Duration, do func()) {
	m.serial++
	m.events.ReplaceOrInsert(modelEvent{m.now + delay, m.serial, do})
}

// use returns how long a disk takes over a step that is asked for now. Users' operations get in between.
func (m *queuedRebuild) use(disk string, seeks int, bytes int64) time.Duration {
	begin := max(m.nextAt[disk], m.now)
	m.nextAt[disk] = begin + store.RepairCost(seeks, bytes, m.usersShare)
	return begin - m.now + time.Duration(float64(store.ArmTime(seeks, bytes))/(1-m.usersShare))
}

func (m *queuedRebuild) begin(f *modelFetch) {
	if m.running[f.target] == fetchesAtOnce {
		m.waiting[f.target] = append(m.waiting[f.target], f)
		return
	}
	m.running[f.target]++
	m.after(m.use(f.target, 3, 0), func() { m.step(f) })
}

func (m *queuedRebuild) step(f *modelFetch) {
	if f.blocks++; f.blocks > modelBlocks {
		m.running[f.target]--
		if next := m.waiting[f.target]; len(next) > 0 {
			m.waiting[f.target] = next[1:]
			m.begin(next[0])
		}
		m.ended()
		return
	}
	var reading time.Duration
	for _, source := range f.sources[:m.code.Needed()+1] {
		if f.took[source] = m.use(source, 1, modelBlock); m.code.Striped() {
			reading = max(reading, f.took[source])
		} else {
			reading += f.took[source] // The second confirms the first.
		}
	}
	if m.sparing {
		slices.SortStableFunc(f.sources, func(a, b string) int { return cmp.Compare(f.took[a], f.took[b]) })
	}
	m.after(reading, func() { m.after(m.use(f.target, 1, modelBlock), func() { m.step(f) }) })
}

// run returns the bytes a second at which the lost copies are made anew, while the queue is full.
func (m *queuedRebuild) run(p *placement.Picker, stores, copies int, lost func(store string) bool) float64 {
	m.events = btree.NewG(32, func(a, b modelEvent) bool { return a.at < b.at || a.at == b.at && a.serial < b.serial })
	m.nextAt, m.running, m.waiting = map[string]time.Duration{}, map[string]int{}, map[string][]*modelFetch{}
	start := func() {
		slab := p.Pick(m.code, m.code.Width())
		for !slices.ContainsFunc(slab, lost) {
			slab = p.Pick(m.code, m.code.Width())
		}
		kept := slices.DeleteFunc(slab, lost)
		m.begin(&modelFetch{target: p.PickWilling(m.code, kept, func(store string) bool { return !lost(store) }), sources: kept, took: map[string]time.Duration{}})
	}
	done, halfAt := 0, time.Duration(0)
	m.ended = func() {
		if done++; done == copies/2 {
			halfAt = m.now
		}
		start()
	}
	for range stores {
		start()
	}
	for done < copies {
		event, _ := m.events.DeleteMin()
		m.now = event.at
		event.do()
	}
	return float64(copies/2) * modelBlocks * modelBlock / (m.now - halfAt).Seconds()
}

// BenchmarkRebuild reports the hours for disks of 15 TB. Users take a tenth of each disk's time, or a third.
func BenchmarkRebuild(b *testing.B) {
	for _, shape := range [][2]int{{24, 12}, {48, 60}} {
		r := servers(shape[0], shape[1])
		server := r.Node("store-0").Path()
		for disks, lost := range map[int]func(string) bool{
			1:        func(store string) bool { return store == "store-0" },
			shape[1]: func(store string) bool { return r.Node(store).Path() == server },
		} {
			for _, m := range []queuedRebuild{
				{usersShare: 0.1}, {usersShare: 0.34}, {code: entry.WidestCode, usersShare: 0.1, sparing: true}, {code: entry.WidestCode, usersShare: 0.1},
				{code: entry.WidestCode, usersShare: 0.34, sparing: true}, {code: entry.WidestCode, usersShare: 0.34},
			} {
				b.Run(fmt.Sprintf("disks=%d/lost=%d/%s/users=%.2f/sparing=%v", len(r.Nodes), disks, m.code.Label(), m.usersShare, m.sparing), func(b *testing.B) {
					withPicker(b, r, func(p *placement.Picker) {
						for b.Loop() {
							b.ReportMetric(float64(disks)*15e12/m.run(p, len(r.Nodes), 20_000+1000*disks, lost)/3600, "hours")
						}
					})
				})
			}
		}
	}
}
