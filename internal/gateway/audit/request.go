package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
)

// Kind says how the requests of a route are recorded. Refusals are recorded for all.
type Kind int

const (
	// Admin requests have a line before they begin. It is the kind of a route that names none.
	Admin Kind = iota
	// Repair is Admin for a request that goes ahead while the trail cannot be written.
	Repair
	// Change requests have a line for each file for which a shard asks.
	Change
	// AdminRead requests are counted afterwards, as refusals are. So they never wait, and a monitor adds a line a minute.
	AdminRead
	// Unrecorded requests only read, append or store parts. If a shard asks for a line all the same, they fail.
	Unrecorded
)

// Kinds turns lists of routes' names, with white space between them, into the kind of each.
func Kinds(routes map[Kind]string) map[string]Kind {
	kinds := map[string]Kind{}
	for kind, names := range routes {
		for name := range strings.FieldsSeq(names) {
			kinds[name] = kind
		}
	}
	return kinds
}

// A change waits for its line for longer than it takes to go round a stopped shard, or to elect a leader.
const changePatience, repairPatience = 10 * time.Second, 2 * time.Second

// Request is the lines of one request. Its methods may be called on nil, and concurrently.
type Request struct {
	trail *Trail
	kind  Kind
	began time.Duration
	// knewOff says that the root group had no trail when an admin's request began.
	knewOff bool

	mu   sync.Mutex
	line Line
	// open has the lines that still lack their outcomes.
	open []*openLine
	// detailCut is set if the line's detail lacks its end, and turnedAway once the queue has had no room for a line.
	detailCut, turnedAway bool
	// unwritten is set once a repair has gone ahead of its line.
	unwritten bool
}

// openLine is the handle of one change, from its first line to its outcome. It holds the room for both.
type openLine struct {
	bucket string
	change files.Announcement
	line   Line
	claim  flow.Claim
}

// Begin returns the context in which a request is served. It must be Finished, also after an error, which refuses it.
func (t *Trail) Begin(ctx context.Context, kind Kind, line Line) (context.Context, *Request, error) {
	r := &Request{trail: t, kind: kind, line: line, began: t.Runtime.Elapsed()}
	ctx = files.WithAnnouncer(ctx, r)
	if kind == Change {
		return ctx, r, nil
	}
	trail, sure := t.current(ctx)
	if sender.From(ctx).Progress(); trail == nil {
		r.knewOff = sure
		return ctx, r, nil
	}
	return meta.Audited(ctx, trail), r, r.Announce(ctx, trail, files.Announcement{Name: line.Name, MakesRoom: kind == Admin})
}

// Announce is that of a files.Announcer.
func (r *Request) Announce(ctx context.Context, trail *entry.AuditTrail, change files.Announcement) error {
	t, open := r.trail, &openLine{bucket: trail.Bucket, change: change}
	r.mu.Lock()
	r.line.Request = cmp.Or(r.line.Request, fmt.Sprintf("%016x", t.Runtime.Random()))
	line, unwritten := r.line, r.unwritten
	r.mu.Unlock()
	line.Time, line.Name, line.Destination, line.Status = t.now(), change.Name, change.Destination, Begun
	open.line = line

	if r.kind == Repair {
		r.hold(open)
		if durable := t.writer.record(trail.Bucket, line); unwritten || !t.awaitForRepair(ctx, durable) {
			r.goAhead(line)
		}
		return nil
	}
	first := t.writer.prepare(trail.Bucket, line)
	first.makesRoom = change.MakesRoom
	if err := r.claimRoom(ctx, open, first); err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.turnedAway = true
		return err
	}
	durable := t.writer.add(first)
	if r.hold(open); !t.Runtime.Wait(ctx, durable, changePatience) {
		return unwrittenError{trail.Bucket, cmp.Or(t.writer.lastFailure(), errSlow)}
	}
	return nil
}

// claimRoom charges a change's key for both of its lines, so that no outcome is ever dropped.
func (r *Request) claimRoom(ctx context.Context, open *openLine, first *queued) (err error) {
	if !first.makesRoom && placement.Full(r.trail.Meta.Roster()) { // Its lines would follow the next delete's into the emergency space.
		return unwrittenError{open.bucket, chunks.ErrNoSpace}
	}
	weight := 2 * first.weight()
	if r.kind == Admin { // Its body has yet to be read.
		weight += maxDetailBytes
	}
	open.claim, err = r.trail.writer.room.Acquire(ctx, keyring.From(ctx).FlowKey(), weight)
	return err
}

func (r *Request) hold(open *openLine) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open = append(r.open, open)
}

// unwrittenError does not wrap its cause, as that would pass for the change's own.
type unwrittenError struct {
	bucket string
	cause  error
}

func (e unwrittenError) Error() string {
	advice := `If that lasts, "quarry audit --off" turns the trail off`
	if errors.Is(e.cause, chunks.ErrNoSpace) {
		advice = "Delete files to make room"
	}
	return fmt.Sprintf("the change was not made, as its line could not be written to the audit trail in the bucket %s: %v. %s", e.bucket, e.cause, advice)
}

func (unwrittenError) Unwrap() error { return meta.ErrUnavailable }

func (r *Request) goAhead(line Line) {
	r.trail.Logger.Warn("a request goes ahead of its line in the audit trail", "line", string(r.trail.encode(line))+"}")
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unwritten = true
}

// awaitForRepair reports whether a line has become durable. It waits in steps, because a recovery cannot have its line
// and is refused once it has stalled. The wait still adds to the age by which a later change supersedes the request.
func (t *Trail) awaitForRepair(ctx context.Context, durable <-chan struct{}) bool {
	for end := t.Runtime.Elapsed() + repairPatience; durable != nil && ctx.Err() == nil && t.Runtime.Elapsed() < end; {
		done := t.Runtime.Wait(ctx, durable, step)
		if sender.From(ctx).Progress(); done {
			return true
		}
	}
	return false
}

// Settle records how a batch has ended for one of its items, as files.Request numbers them. It reports whether that had a line.
func (r *Request) Settle(item, status int, code string) bool {
	return r != nil && len(r.close(func(o *openLine) bool { return o.change.Item == item }, status, code)) > 0
}

// Finish records how the request has ended, and reports whether it has a line.
func (r *Request) Finish(ctx context.Context, status int, code string) bool {
	if r == nil {
		return false
	}
	closed := r.close(func(*openLine) bool { return true }, status, code)
	if r.kind == Change || r.turnedAway {
		return len(closed) > 0
	}
	// The trail may have been turned on or moved meanwhile, also by this very request.
	t, line := r.trail, r.line
	line.Time, line.Status, line.Code = t.now(), status, code
	switch now := t.cached(); {
	case now != nil && !slices.ContainsFunc(closed, func(o *openLine) bool { return o.bucket == now.Bucket }):
		if !t.awaitForRepair(ctx, t.writer.record(now.Bucket, line)) {
			r.goAhead(line)
		}
	case len(closed) > 0:
	case !r.knewOff:
		t.Logger.Info("the root group has not told whether an admin's request belongs in an audit trail", "line", string(t.encode(line))+"}")
		t.recordIfOn(line)
	case t.Runtime.Elapsed()-r.began > sender.LongestStep: // The gateway may have been paused.
		t.recordIfOn(line)
	default:
		return false
	}
	return true
}

// close gives some open lines their outcome, and returns them.
func (r *Request) close(wanted func(*openLine) bool, status int, code string) (closed []*openLine) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open = slices.DeleteFunc(r.open, func(o *openLine) bool {
		if !wanted(o) {
			return false
		}
		w, line := &r.trail.writer, o.line
		line.Time, line.Status, line.Code, line.Detail = r.trail.now(), status, code, r.line.Detail
		if closed = append(closed, o); r.kind == Repair {
			w.record(o.bucket, line)
			return true
		}
		outcome := w.prepare(o.bucket, line)
		outcome.claim, outcome.makesRoom = o.claim, o.change.MakesRoom
		w.add(outcome)
		return true
	})
	return closed
}
