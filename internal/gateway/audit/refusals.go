package audit

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	// namesPerKey bounds the different refusals of a key that have lines of their own. Others share a line without a name.
	namesPerKey = 64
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
	// undecided are the lines that belong in the trail if the root group says that there is one.
	undecided []Line
}

// share keeps a key's reads from taking the names of its refusals.
type share struct {
	key     string
	refused bool
}

func shareOf(line Line) share { return share{line.Key, IsRefusal(line.Status)} }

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
	// A URL that was sent to the wrong port or path makes a name with its secret.
	line.Name, line.Status, line.Code = keyring.WithoutSecrets(line.Name), status, code
	r := &t.refusals
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tallies[line] == nil && r.perKey[shareOf(line)] >= namesPerKey {
		line = Line{Key: line.Key, API: line.API, Operation: line.Operation, Status: status, Code: code}
	}
	sum := r.tallies[line]
	if sum == nil {
		sum = new(tally)
		r.tallies[line] = sum
		r.perKey[shareOf(line)]++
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
	if len(r.undecided) < mostUndecided {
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
	t.writeSums(t.Runtime.Elapsed() + longestSum)
}

// writeSums writes those that are due, and reports whether there will be more to do.
func (t *Trail) writeSums(now time.Duration) bool {
	r := &t.refusals
	r.mu.Lock()
	var due []addressed
	bucket := t.cached().GetBucket()
	for line, sum := range r.tallies {
		ended := sum.bucket != "" && sum.bucket != bucket // Nothing trickles into a trail for long after that.
		switch since := now - sum.writtenAt; {
		case sum.count == 0 && since >= longestSum:
			delete(r.tallies, line)
			if r.perKey[shareOf(line)]--; r.perKey[shareOf(line)] == 0 {
				delete(r.perKey, shareOf(line))
			}
		case sum.count > 0 && (since >= sum.pause || ended) && (sum.bucket != "" || len(r.undecided) < mostUndecided):
			line.Time, line.Count = sum.first, sum.count
			sum.count, sum.writtenAt, sum.pause = 0, now, min(max(2*sum.pause, firstSum), longestSum)
			if sum.bucket == "" {
				r.undecided = append(r.undecided, line)
			} else {
				due = append(due, addressed{sum.bucket, line})
			}
		}
	}
	more := len(r.tallies)+len(r.undecided) > 0
	r.mu.Unlock()
	slices.SortFunc(due, func(a, b addressed) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Name, b.Name)) })
	for _, a := range due {
		t.writer.record(a.bucket, a.Line)
	}
	return more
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
