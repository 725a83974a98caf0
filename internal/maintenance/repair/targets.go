package repair

import (
	"errors"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// A store that could not take a copy is a last resort for so long. Its circuit
	// breaker would not do, as that closes again before the next attempt.
	lastResortFor = 10 * time.Minute
	// mostFailures is how many fetches in a row may fail on a store for other reasons than room.
	// One or two are as likely the fault of their sources.
	mostFailures = 3
)

// badTargets remembers the stores on which fetches have failed. Nil remembers none.
type badTargets struct {
	rt task.Runtime

	mu      sync.Mutex
	byStore map[string]failures
}

type failures struct {
	at    time.Duration
	inRow int
	// tooLong is the length of the shortest slab that did not fit, or zero.
	tooLong int64
}

// note takes the outcome of a fetch.
func (b *badTargets) note(name string, length int64, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f := b.recent(name)
	switch {
	case err == nil && length < f.tooLong:
		f.inRow = 0
	case err == nil:
		f = failures{}
	case !errors.Is(err, store.ErrFull):
		f.at, f.inRow = b.rt.Elapsed(), f.inRow+1
	case f.tooLong == 0 || length <= f.tooLong:
		f.at, f.tooLong = b.rt.Elapsed(), length
	}
	b.byStore[name] = f
}

// noteCrawling makes a last resort of a store that took very long over a fetch, whatever came of it.
func (b *badTargets) noteCrawling(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.byStore[name] = failures{at: b.rt.Elapsed(), inRow: mostFailures, tooLong: b.recent(name).tooLong}
}

// recent is called under the mutex.
func (b *badTargets) recent(name string) failures {
	if f := b.byStore[name]; b.rt.Elapsed()-f.at < lastResortFor {
		return f
	}
	return failures{}
}

// choose has pick look among the stores that have not lately failed with a slab of this length, and then among all.
func (b *badTargets) choose(length int64, pick func(hopeful func(store string) bool) string) string {
	if b == nil {
		return pick(anyStore)
	}
	passedOver := false
	chosen := pick(func(name string) bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		f := b.recent(name)
		bad := f.inRow >= mostFailures || f.tooLong > 0 && length >= f.tooLong
		passedOver = passedOver || bad
		return !bad
	})
	if chosen == "" && passedOver {
		return pick(anyStore)
	}
	return chosen
}
