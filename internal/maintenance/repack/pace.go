package repack

import (
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

// Files that are started together come due together. Repacked at the disk's full speed, each such
// wave would fill the disk's write cache, and users' fsyncs would then wait for that to drain.
// So while users write, the repacker writes only somewhat faster than they do, and the later it
// is, the faster. It reads staged bytes at the same pace, or a wave would take the CPU of meta nodes
// and stores, however well it compresses. And before a wave it works ahead, with what it has left of
// the users' rate (journal/levelling-repacks.md).
const (
	// The pace is onTimeFactor times the users' rate, and rises by their rate for each lateStep of delay.
	onTimeFactor = 1.25
	lateStep     = 8 * time.Second
	// slowestPace, in bytes a second, is for work that users' present writes have not caused.
	slowestPace = 64 << 20
	// aheadFactor is below one, so that under a steady load files soon wait their full time again.
	aheadFactor = 0.9
	// spareTime bounds what can be saved up for working ahead, or owed.
	spareTime = 2 * time.Second
	// rateMemory is how long the users' rate is averaged over.
	rateMemory = 5 * time.Second
)

// pacer spreads a repacker's reads and writes over time.
type pacer struct {
	mu sync.Mutex
	// recentBytes were written by users. They fade, so that they settle at rateMemory's worth.
	recentBytes float64
	notedAt     time.Duration
	// spareBytes may be read ahead of their time.
	spareBytes    float64
	reads, writes flow.Rate
}

// note counts bytes that users have written, and that this repacker will have to move.
func (p *pacer) note(now time.Duration, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := max(1-float64(now-p.notedAt)/float64(rateMemory), 0)
	p.recentBytes, p.notedAt = p.recentBytes*kept+float64(bytes), now
	most := p.recentBytes * float64(spareTime) / float64(rateMemory)
	p.spareBytes = min(max(p.spareBytes+aheadFactor*float64(bytes), -most), most)
}

// spend counts staged bytes that are about to be read.
func (p *pacer) spend(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spareBytes -= float64(bytes)
}

func (p *pacer) hasSpare() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.spareBytes >= 1
}

// reserve returns how long a read or a write must wait, for a shard that is so late.
func (p *pacer) reserve(rate *flow.Rate, now time.Duration, bytes int, overdue time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	factor := onTimeFactor + float64(overdue)/float64(lateStep)
	return rate.Reserve(now, flow.Cost(int64(bytes), max(factor*p.recentBytes/rateMemory.Seconds(), slowestPace)))
}
