package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/meta"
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
	// open has the lines that still lack their outcomes, and the buckets that they went to.
	open []addressed
	// unwritten is set once a repair has gone ahead of its line.
	unwritten bool
}

type addressed struct {
	bucket string
	Line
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
	return meta.Audited(ctx, trail), r, r.Announce(ctx, trail, line.Name, "")
}

// Describe adds what the request asks for to its further lines. That must have no secret.
func (r *Request) Describe(detail any) {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.line.Detail = detailOf(detail)
	}
}

// Announce is that of a files.Announcer.
func (r *Request) Announce(ctx context.Context, trail *entry.AuditTrail, name, destination string) error {
	t := r.trail
	r.mu.Lock()
	r.line.Request = cmp.Or(r.line.Request, fmt.Sprintf("%016x", t.Runtime.Random()))
	line, unwritten := r.line, r.unwritten
	line.Time, line.Name, line.Destination, line.Status = t.now(), name, destination, Begun
	r.open = append(r.open, addressed{trail.Bucket, line})
	r.mu.Unlock()

	if r.kind == Repair {
		if durable := t.writer.record(trail.Bucket, line); unwritten || !t.await(ctx, durable, repairPatience) {
			r.goAhead(line)
		}
		return nil
	}
	if !t.await(ctx, t.writer.add(trail.Bucket, line, beginningBytes), changePatience) {
		return unwrittenError{trail.Bucket, cmp.Or(t.writer.lastFailure(), errSlow)}
	}
	return nil
}

// unwrittenError does not wrap its cause, as that would pass for the change's own.
type unwrittenError struct {
	bucket string
	cause  error
}

func (e unwrittenError) Error() string {
	return fmt.Sprintf(`the change was not made, as its line could not be written to the audit trail in the bucket %s: %v. `+
		`If that lasts, run "quarry audit --off", delete files if the stores are full, and turn the trail on again`, e.bucket, e.cause)
}

func (unwrittenError) Unwrap() error { return meta.ErrUnavailable }

func (r *Request) goAhead(line Line) {
	r.trail.Logger.Warn("a request goes ahead of its line in the audit trail", "line", string(r.trail.encode(line))+"}")
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unwritten = true
}

// await reports whether a line has become durable.
func (t *Trail) await(ctx context.Context, durable <-chan struct{}, patience time.Duration) bool {
	for end := t.Runtime.Elapsed() + patience; durable != nil && ctx.Err() == nil && t.Runtime.Elapsed() < end; {
		sender.From(ctx).Progress()
		if t.Runtime.Wait(ctx, durable, step) {
			sender.From(ctx).Progress()
			return true
		}
	}
	return false
}

// Settle records how a batch has ended for one of its files. It reports whether that had a line.
func (r *Request) Settle(name string, status int, code string) bool {
	return r != nil && len(r.close(func(a addressed) bool { return a.Name == name }, status, code)) > 0
}

// Finish records how the request has ended, and reports whether it has a line.
func (r *Request) Finish(ctx context.Context, status int, code string) bool {
	if r == nil {
		return false
	}
	closed := r.close(func(addressed) bool { return true }, status, code)
	if r.kind == Change {
		return len(closed) > 0
	}
	// The trail may have been turned on or moved meanwhile, also by this very request.
	t, line := r.trail, r.line
	line.Time, line.Status, line.Code = t.now(), status, code
	switch now := t.cached(); {
	case now != nil && !slices.ContainsFunc(closed, func(a addressed) bool { return a.bucket == now.Bucket }):
		if !t.await(ctx, t.writer.record(now.Bucket, line), repairPatience) {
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
func (r *Request) close(wanted func(addressed) bool, status int, code string) (closed []addressed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open = slices.DeleteFunc(r.open, func(a addressed) bool {
		if !wanted(a) {
			return false
		}
		a.Time, a.Status, a.Code, a.Detail = r.trail.now(), status, code, r.line.Detail
		r.trail.writer.record(a.bucket, a.Line)
		closed = append(closed, a)
		return true
	})
	return closed
}
