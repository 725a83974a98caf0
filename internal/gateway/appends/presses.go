package appends

import (
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/codec"
)

// A primer has text of earlier records, which may have been deleted since. So its age counts from the first of those,
// and no record is primed with it from pressLife on. Its copies go with their staging slabs, as deleted records do.
const (
	// A sample that is not complete after sampleLife is dropped: its owner writes too little to be worth a primer.
	sampleLife = pressLife / 2
	// From pressLife less sampleLife on, the next sample is taken.
	pressLife = codec.PrimerLife

	// A sample is complete with so many bytes, or records. It has only the beginning of a long one.
	sampleBytes, sampleRecords, sampledRecordBytes = 80 << 10, 256, 4 << 10
	// Of a large batch only one write in up to widestStride is looked at, which also spreads a sample over more files.
	leastLooks, widestStride = 16, 8

	// mostOwners bounds the presses, of 110 kB each, and the samples. So training takes at most a tenth of a core.
	// Each place that becomes free goes to the next write's owner, and so most go to those who write most.
	mostOwners = 256
)

// owner has a primer to itself. So no key's text is stored with another's records, or with those of another bucket.
type owner struct {
	key    flow.Key
	bucket string
}

// presses learns from the batches how to compress each busy owner's next records.
type presses struct {
	rt      task.Runtime
	trainer *task.Batcher[*sample]
	// current is replaced, and never changed.
	current atomic.Pointer[map[owner]agingPress]

	mu task.BriefMutex
	// samples has one until its press is current.
	samples map[owner]*sample
	sweptAt time.Duration
}

// agingPress is nil if its owner's bytes do not compress.
type agingPress struct {
	*codec.Press
	since time.Duration
}

type sample struct {
	owner   owner
	since   time.Duration
	records [][]byte
	bytes   int
}

func (s *sample) complete() bool { return s.bytes >= sampleBytes || len(s.records) >= sampleRecords }

func newPresses(rt task.Runtime) *presses {
	p := &presses{rt: rt, samples: map[owner]*sample{}}
	p.current.Store(&map[owner]agingPress{})
	p.trainer = task.NewBatcher(rt, task.BatchLimits{Workers: 1, BatchWeight: 1, QueueWeight: mostOwners}, func(_ int, samples []*sample) { p.train(samples[0]) })
	return p
}

// of returns nil for an owner whose records are to be staged as they are.
func (p *presses) of(o owner) *codec.Press {
	if press := (*p.current.Load())[o]; press.Press != nil && p.rt.Elapsed()-press.since < pressLife {
		return press.Press
	}
	return nil
}

// learn takes samples from a batch.
func (p *presses) learn(batch []planned) {
	now, stride := p.rt.Elapsed(), min(max(len(batch)/leastLooks, 1), widestStride)
	first := 0
	if stride > 1 {
		first = int(p.rt.Random() % uint64(stride))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if now-p.sweptAt >= time.Second {
		p.sweep(now)
	}
	for i := first; i < len(batch); i += stride {
		w := &batch[i]
		if w.bucket == "" {
			continue
		}
		if s := p.sampleOf(owner{w.request.key, w.bucket}, now); s != nil && !s.complete() {
			record := slices.Clone(w.record.Plain[:min(len(w.record.Plain), sampledRecordBytes)])
			if s.records, s.bytes = append(s.records, record), s.bytes+len(record); s.complete() {
				p.trainer.Add(s, 1) // The queue has room for all samples.
			}
		}
	}
}

// sampleOf returns nil if an owner needs none yet, or there is no room. While all places are taken nobody renews a press, or a busier owner would never get one.
func (p *presses) sampleOf(o owner, now time.Duration) *sample {
	if s := p.samples[o]; s != nil {
		return s
	}
	current := *p.current.Load()
	if press, has := current[o]; has && now-press.since < pressLife-sampleLife || len(current) >= mostOwners || len(p.samples) >= mostOwners {
		return nil
	}
	s := &sample{owner: owner{o.key, strings.Clone(o.bucket)}, since: now}
	p.samples[s.owner] = s
	return s
}

func (p *presses) sweep(now time.Duration) {
	p.sweptAt = now
	maps.DeleteFunc(p.samples, func(_ owner, s *sample) bool { return now-s.since >= sampleLife && !s.complete() })
	current := maps.Clone(*p.current.Load())
	maps.DeleteFunc(current, func(_ owner, press agingPress) bool { return now-press.since >= pressLife })
	p.current.Store(&current)
}

func (p *presses) train(s *sample) {
	var press *codec.Press
	current := *p.current.Load() // Only this goroutine adds to it.
	_, renews := current[s.owner]
	hasRoom := renews || len(current) < mostOwners
	if hasRoom {
		press = codec.NewPress(s.records)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if delete(p.samples, s.owner); hasRoom {
		next := maps.Clone(*p.current.Load())
		next[s.owner] = agingPress{press, s.since}
		p.current.Store(&next)
	}
}
