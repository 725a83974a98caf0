package audit

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

const (
	// namesPerKey bounds the different refusals of a key, or of an address without one, that have lines of their own.
	// Further ones keep their address and bucket, up to placesPerKey in all.
	namesPerKey, placesPerKey = 64, 256
	// Callers without a key keep their names while they have fewer tallies than namesOfStrangers together, and then their addresses.
	namesOfStrangers, placesOfStrangers = 1024, 8192
	// The first refusal of its kind is written at once. Repeats are counted for firstSum, and then for twice as long each time.
	firstSum, longestSum = time.Second, time.Minute
	// sumPace bounds how often refusals make a gateway ask the root group whether there is a trail.
	sumPace = 250 * time.Millisecond
	// mostUndecided bounds the lines that wait for that answer.
	mostUndecided = 4096
)

// refusals counts also while the trail seems to be off, as it may have been turned on a moment ago.
type refusals struct {
	wake chan struct{}

	mu sync.Mutex
	// tallies go by their lines, without time and count.
	tallies map[Line]*tally
	perKey  map[share]int
	// strangers counts the tallies without a key.
	strangers int
	// undecided are the lines that belong in the trail if the root group says that there is one.
	undecided []Line
}

// share keeps a key's reads from taking the names of its refusals.
type share struct {
	key, address string
	refused      bool
}

func shareOf(line Line) share {
	if line.Key == "" {
		return share{address: line.Address, refused: IsRefusal(line.Status)}
	}
	return share{key: line.Key, refused: IsRefusal(line.Status)}
}

// flowKey has a share of the queue apart from the key's changes. All callers without a key have one.
func (s share) flowKey() flow.Key { return flow.Key("the sums of " + s.key) }

// charge counts a tally that comes or goes.
func (r *refusals) charge(line Line, tallies int) {
	if line.Key == "" {
		r.strangers += tallies
	}
	if r.perKey[shareOf(line)] += tallies; r.perKey[shareOf(line)] == 0 {
		delete(r.perKey, shareOf(line))
	}
}

// fit returns the line that a refusal is counted under. It leaves out as little as the bounds allow.
func (t *Trail) fit(line Line) Line {
	r, strangers := &t.refusals, 0
	if line.Key == "" {
		strangers = r.strangers
	}
	held := r.perKey[shareOf(line)]
	if r.tallies[line] != nil || held < namesPerKey && strangers < namesOfStrangers {
		return line
	}
	cut := Line{Key: line.Key, Address: line.Address, API: line.API, Operation: line.Operation, Status: line.Status, Code: line.Code, NamesCut: true}
	if bucket := entry.BucketOf(line.Name); t.Meta.Roster().HasBucket(bucket) {
		cut.Name = strings.Clone(bucket)
	}
	if r.tallies[cut] == nil && (held >= placesPerKey || strangers >= placesOfStrangers) {
		if cut.Name = ""; line.Key != "" || strangers >= placesOfStrangers {
			cut.Address = ""
		}
	}
	return cut
}

type tally struct {
	// count is that since the last line, first when the first of those came, and bucket the trail's at that time, if one was known.
	count  int
	first  time.Time
	bucket string
	// The next line is due a pause after the last.
	writtenAt, pause time.Duration
}

// IsRefusal reports whether a status refuses a request for its key's rights, or for a retention.
func IsRefusal(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

// Count adds a refusal or an admin's read to its sum. It never waits.
func (t *Trail) Count(line Line, status int, code string) {
	line.Status, line.Code = status, code
	r := &t.refusals
	r.mu.Lock()
	defer r.mu.Unlock()
	line = t.fit(line)
	sum := r.tallies[line]
	if sum == nil {
		sum = new(tally)
		r.tallies[line] = sum
		r.charge(line, 1)
		signal(r.wake)
	}
	if sum.count++; sum.count == 1 {
		sum.first, sum.bucket = t.now(), t.cached().GetBucket()
	}
}

// recordIfOn is for a request during which the gateway could not tell whether there is a trail.
func (t *Trail) recordIfOn(line Line) {
	r := &t.refusals
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.undecided) < 2*mostUndecided { // Sums take no more than half.
		r.undecided = append(r.undecided, line)
		signal(r.wake)
	}
}

func (t *Trail) sumUp(ctx context.Context) {
	for t.Runtime.Wait(ctx, t.refusals.wake, task.Forever) {
		for t.writeSums(t.Runtime.Elapsed()) && ctx.Err() == nil {
			t.decide(ctx)
			task.Sleep(ctx, t.Runtime, sumPace)
		}
	}
	for _, sum := range t.takeSums(t.Runtime.Elapsed() + longestSum) {
		t.writer.record(sum.bucket, sum.Line)
	}
}

// writeSums writes those that are due, and reports whether there will be more to do. A sum that finds no room goes on counting.
func (t *Trail) writeSums(now time.Duration) bool {
	r := &t.refusals
	for _, due := range t.takeSums(now) {
		if t.writer.tryToAdd(shareOf(due.Line).flowKey(), t.writer.prepare(due.bucket, due.Line)) == nil {
			r.mu.Lock()
			due.tally.count, due.tally.first, due.tally.bucket = due.tally.count+due.Count, due.Time, due.bucket
			r.mu.Unlock()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.tallies)+len(r.undecided) > 0
}

// dueSum is a line that has taken the count of its tally.
type dueSum struct {
	Line
	bucket string
	tally  *tally
}

// takeSums returns those that are due in a trail, the oldest first.
func (t *Trail) takeSums(now time.Duration) (due []dueSum) {
	r := &t.refusals
	r.mu.Lock()
	defer r.mu.Unlock()
	bucket := t.cached().GetBucket()
	for line, sum := range r.tallies {
		ended := sum.bucket != "" && sum.bucket != bucket // Nothing trickles into a trail for long after that.
		switch since := now - sum.writtenAt; {
		case sum.count == 0 && since >= longestSum:
			delete(r.tallies, line)
			r.charge(line, -1)
		case sum.count > 0 && (since >= sum.pause || ended) && (sum.bucket != "" || len(r.undecided) < mostUndecided):
			line.Time, line.Count = sum.first, sum.count
			sum.count, sum.writtenAt, sum.pause = 0, now, min(max(2*sum.pause, firstSum), longestSum)
			if sum.bucket == "" {
				r.undecided = append(r.undecided, line)
			} else {
				due = append(due, dueSum{line, sum.bucket, sum})
			}
		}
	}
	slices.SortFunc(due, func(a, b dueSum) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Name, b.Name)) })
	return due
}

// decide writes the undecided lines or drops them, if the root group answers.
func (t *Trail) decide(ctx context.Context) {
	r := &t.refusals
	r.mu.Lock()
	lines := slices.Clone(r.undecided)
	r.mu.Unlock()
	if len(lines) == 0 {
		return
	}
	trail, sure := t.current(ctx)
	if trail == nil && !sure {
		return
	}
	r.mu.Lock()
	r.undecided = slices.Delete(r.undecided, 0, len(lines))
	r.mu.Unlock()
	for i := 0; trail != nil && i < len(lines); i++ {
		t.writer.record(trail.Bucket, lines[i])
	}
}
