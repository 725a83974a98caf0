package mount

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Programs take a stat of a folder to be free, and may make one for each file that they write. So the listings that
// those cause are rationed. A folder that is not listed shows the present, which is never too early.

const (
	// sightWait bounds a listing, and rootSightWait that of the mount point, which must answer without the cluster.
	sightWait, rootSightWait = 20 * time.Second, 2 * time.Second
	// After one has failed, none is tried for so many times as long as it took.
	pauseFactor = 5
	// A folder with fewer than freeNames is always listed. Larger ones share namesPerSecond, and can save up savedNames.
	freeNames, namesPerSecond, savedNames = 1000, 10_000, 200_000
	// A program that reads a folder earns so many listings of it, which is what find, rsync and tar ask for.
	earnedListings = 4
)

var errOverBudget = errors.New("the folder is too large to be listed now")

// nameBudget counts the names that have been listed in large folders, less those that time has made up for.
type nameBudget struct {
	mu    sync.Mutex
	spent float64
	asOf  time.Time
}

// spend returns how many are left. A negative count gives some back.
func (b *nameBudget) spend(names int) (left int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	owed := max(b.spent-now.Sub(b.asOf).Seconds()*namesPerSecond, 0)
	b.spent, b.asOf = min(max(owed+float64(names), 0), savedNames), now
	return savedNames - int64(b.spent)
}

// sightBudget is what a mount's folders share.
type sightBudget struct {
	nameBudget
	pausedUntil, rootPausedUntil atomic.Pointer[time.Time]
}

// namesWithinBudget reports whether it could list the folder.
func (d *folder) namesWithinBudget(ctx context.Context, prefix string) (folderNames, bool) {
	budget, began := &d.m.sights, time.Now()
	pause := &budget.pausedUntil
	if d.IsRoot() {
		pause = &budget.rootPausedUntil
	}
	if until := pause.Load(); until != nil && began.Before(*until) || d.listingCost.Load() > budget.spend(0) {
		return folderNames{}, false
	}
	count := 0
	names, err := d.m.namesOf(ctx, prefix, func() bool {
		count++
		return count%freeNames != 0 || budget.spend(freeNames) > 0
	})
	if errors.Is(err, errOverBudget) {
		count = savedNames
	} else if err != nil {
		pause.Store(new(time.Now().Add(pauseFactor * time.Since(began))))
	}
	d.noteSize(count)
	return names, err == nil
}

func (d *folder) noteSize(names int) {
	d.listingCost.Store(int64(min(names-names%freeNames, savedNames)))
}

// noteRead is for a program that has read all names.
func (d *folder) noteRead(names int) {
	d.noteSize(names)
	d.m.sights.spend(-earnedListings * names)
}

// folderReaders holds a large folder's ctime still while it is open. The budget may run out between two looks by
// tar, which would then fail as if the folder had changed. The time of modification is never held.
type folderReaders struct {
	mu    sync.Mutex
	count int
	// held is the first time that was shown since the last opening, or zero.
	held time.Time
}

func (r *folderReaders) open() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count, r.held = r.count+1, time.Time{}
}

func (r *folderReaders) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count--
}

func (r *folderReaders) hold(modified time.Time) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count == 0 || r.held.IsZero() {
		r.held = modified
	}
	return r.held
}
