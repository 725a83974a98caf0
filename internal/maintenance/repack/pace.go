package repack

import (
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

// Files that are started together come due together. Repacked at the disk's full speed, each such
// wave would fill the disk's write cache, and users' fsyncs would then wait for that to drain.
// So while users write, the repacker writes only somewhat faster than they do, and the later it
// is, the faster. Compression usually keeps it below that pace anyway.
const (
	// The pace is onTimeFactor times the users' rate, and rises by their rate for each lateStep of delay.
	onTimeFactor = 1.25
	lateStep     = 8 * time.Second
	// slowestPace, in bytes a second, is for work that users' present writes have not caused.
	slowestPace = 64 << 20
	// rateMemory is how long the users' rate is averaged over.
	rateMemory = 5 * time.Second
)

// pacer spreads a repacker's writes over time.
type pacer struct {
	mu sync.Mutex
	// recentBytes were written by users. They fade, so that they settle at rateMemory's worth.
	recentBytes float64
	notedAt     time.Duration
	writes      flow.Rate
}

// note counts bytes that users have written, and that this repacker will have to move.
func (p *pacer) note(now time.Duration, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := max(1-float64(now-p.notedAt)/float64(rateMemory), 0)
	p.recentBytes, p.notedAt = p.recentBytes*kept+float64(bytes), now
}

// reserve returns how long a write must wait, for a shard that is so late.
func (p *pacer) reserve(now time.Duration, bytes int, overdue time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	factor := onTimeFactor + float64(overdue)/float64(lateStep)
	return p.writes.Reserve(now, flow.Cost(int64(bytes), max(factor*p.recentBytes/rateMemory.Seconds(), slowestPace)))
}
