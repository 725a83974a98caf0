package recording

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/httpserver"
)

// A write waits for the earlier ones to its name, a playlist for the earlier segments, and a delete for the earlier playlists.
// No segment waits for another name. Or all the cameras of one address would together get one write for each commit.

// unsentBytes is more than a client's machine holds for a socket. What comes beyond that was not written yet when a wait began.
const unsentBytes = 8 << 20

// patience is how long a write waits.
type patience struct {
	// write is for one that has started, and for a connection on which the gateway gets no further.
	write time.Duration
	// own is for bytes that may belong to its own recording, and foreign for those that go to another folder.
	own, foreign time.Duration
	// silence is how long a connection must have sent nothing to have nothing on its way. DASH opens each segment's request long before its bytes.
	silence time.Duration
	// playlist is how long a write waits for one that can be stored.
	playlist time.Duration
}

var defaultPatience = patience{
	write: time.Minute, own: 2 * time.Second, foreign: 250 * time.Millisecond, silence: 500 * time.Millisecond, playlist: 5 * time.Minute,
}

// poll returns once done reports true, or the upload's connection is closed. A signal, if there is one, has it look at once.
func (u *Upload) poll(signal <-chan struct{}, done func() bool) {
	const firstWait, longestWait = time.Millisecond / 8, 50 * time.Millisecond
	for wait := firstWait; !done() && u.conn.Open().Err() == nil; wait = min(2*wait, longestWait) {
		if task.System().Wait(u.conn.Open(), signal, wait) {
			signal = nil
		}
	}
}

// awaitStrangers waits until the connections of its address before a place have said what they are for.
// While the gateway has their bytes, the delay is its own. A silent one may be a spare of some client's pool.
func (u *Upload) awaitStrangers(before uint64) {
	asked := time.Now()
	for _, other := range u.conn.Strangers(before) {
		u.poll(nil, func() bool {
			if !other.IsStranger() || other == u.conn {
				return true
			}
			_, _, quiet := other.Backlog()
			givesUp := quiet > 0 && time.Since(other.Accepted()) > u.all.patience.own || time.Since(asked) > u.all.patience.write
			if givesUp {
				other.Pass()
			}
			return givesUp
		})
	}
}

// earlier returns the writes of its recorder's connections with an earlier place, the nearest first.
func (u *Upload) earlier() (others []*Upload) {
	u.all.mu.Lock()
	for _, other := range u.all.uploads[u.recorder] {
		if other.place < u.place && other != u.lender && (other.pipelined || other.name == u.name || u.buildsOn(other) || u.role == playlist && other.role == playlist) {
			others = append(others, other)
		}
	}
	u.all.mu.Unlock()
	slices.SortFunc(others, func(a, b *Upload) int { return cmp.Compare(b.place, a.place) })
	return others
}

func (u *Upload) buildsOn(other *Upload) bool {
	return u.role == playlist && other.role == segment || u.role == deletion && other.role == playlist
}

// awaitEarlier returns the earlier writes that are still under way once this one has waited for those that it must.
func (u *Upload) awaitEarlier() (passed []*Upload) {
	others := u.earlier()
	var flows []*inflow
	for _, other := range others {
		if patience, concerns := u.patienceWithPipeline(other); other.pipelined && concerns {
			flows = append(flows, newInflow(other.conn, nil, u.arrived.Add(patience)))
		}
	}
	if len(flows) > 0 {
		u.awaitInflows(flows, func() bool { return u.hasLeftItsWindow(others) })
		others, flows = u.earlier(), nil
	}
	for _, other := range others {
		switch {
		case isClosed(other.done):
		case other.name == u.name:
			if !u.awaitEnd(other) {
				other.conn.Pass()
			}
		case u.buildsOn(other):
			flows = append(flows, newInflow(other.conn, other, u.arrived.Add(u.patienceWith(other))))
		}
	}
	u.awaitInflows(flows, func() bool { return false })
	return slices.DeleteFunc(others, func(other *Upload) bool { return isClosed(other.done) })
}

// patienceWithPipeline says whether to wait for what lies behind a write on its connection, and for how long if that is still arriving.
func (u *Upload) patienceWithPipeline(other *Upload) (_ time.Duration, concerns bool) {
	switch {
	case other.carried == deletion:
		return 0, false
	case u.role == deletion && u.isNear(other): // On a slow link, its put can be seconds behind it.
		return u.all.patience.write, true
	case u.role == deletion, u.role == playlist && other.carried&playlist == 0:
		return u.patienceWith(other), true
	default: // A recorder that was started again may write the same names.
		return 0, u.conn.IsFirst() && path.Dir(u.name) == other.folder
	}
}

func (u *Upload) patienceWith(other *Upload) time.Duration {
	if u.isNear(other) {
		return u.all.patience.own
	}
	return u.all.patience.foreign
}

// isNear reports whether the folder of one write is the other's, or lies in it.
func (u *Upload) isNear(other *Upload) bool {
	own, its := path.Dir(u.name)+"/", other.folder+"/"
	return strings.HasPrefix(own, its) || strings.HasPrefix(its, own)
}

// awaitEnd reports whether another write has ended in time. No time runs while that one waits itself.
// Or all that wait behind a stalled one would give up together, and race.
func (u *Upload) awaitEnd(other *Upload) bool {
	rt, open := task.System(), u.conn.Open()
	return rt.Wait(open, other.started, task.Forever) &&
		(isClosed(other.done) || rt.Wait(open, other.done, max(time.Until(other.startedAt.Add(u.all.patience.write)), 1)))
}

// awaitBytes is awaitEnd for a file that a playlist lists.
func (u *Upload) awaitBytes(other *Upload) {
	if u.findsLent(other) || other.lender != nil && !u.findsLent(other.lender) {
		return // Another upload has the file's bytes.
	}
	flush := other.flush.Load()
	if flush == nil {
		u.awaitEnd(other)
		return
	}
	isStored, asked := (*flush)(), time.Now()
	u.poll(other.done, func() bool { return isStored() || isClosed(other.done) || time.Since(asked) > u.all.patience.write })
}

// inflow is a connection that may still bring what was sent before the write that waits for it.
type inflow struct {
	conn httpserver.Recorder
	// only is set if nothing behind that write matters.
	only *Upload
	// end is an offset that all such bytes lie before, and until is when to stop waiting for the client.
	end   int64
	until time.Time
	// used is how far the gateway had got at movedAt.
	used    int64
	movedAt time.Time
}

func newInflow(conn httpserver.Recorder, only *Upload, until time.Time) *inflow {
	used, received, _ := conn.Backlog()
	return &inflow{conn: conn, only: only, end: received + unsentBytes, until: until, used: used, movedAt: time.Now()}
}

func (f *inflow) hasSettled(p patience) bool {
	if f.only != nil && isClosed(f.only.done) || f.conn.Open().Err() != nil {
		return true
	}
	now := time.Now()
	used, _, quiet := f.conn.Backlog()
	if used > f.used || f.only != nil && !isClosed(f.only.started) {
		f.used, f.movedAt = used, now
	}
	return used >= f.end || quiet > p.silence || quiet > 0 && now.After(f.until) || now.Sub(f.movedAt) > p.write
}

// awaitInflows returns once all have settled, or needless reports true.
func (u *Upload) awaitInflows(flows []*inflow, needless func() bool) {
	for len(flows) > 0 && u.conn.Open().Err() == nil {
		nearest := flows[0]
		var signal <-chan struct{}
		if nearest.only != nil {
			signal = nearest.only.done
		}
		u.poll(signal, func() bool {
			if needless() {
				flows = nil
			}
			const mostLooks = 256 // Each is a system call.
			looked := min(len(flows), mostLooks)
			unsettled := slices.DeleteFunc(flows[:looked], func(f *inflow) bool { return f.hasSettled(u.all.patience) })
			flows = slices.Delete(flows, len(unsettled), looked)
			return len(flows) == 0 || flows[0] != nearest
		})
	}
}
