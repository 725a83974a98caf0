package meta

import (
	"context"
	"fmt"
	"maps"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// A request that is superseded although its sender waits is sent again. So that a busy file cannot hold it
	// off for ever, the sender is presumed to stay for a grace, which grows with each try.
	firstGrace, longestGrace = 5 * time.Millisecond, 2 * time.Second
	mostSupersessions        = 16
	// simultaneous keeps a request from being dropped for a rival that only seems later, as its own earlier step may.
	simultaneous = 20 * time.Millisecond
	// After a pause, a sender's hang-up may still be on its way behind the last of its bytes.
	pausedAge, hangUpDelay = time.Second, 100 * time.Millisecond
	// An answer that takes up to promptAnswer shows whether a shard's clocks have fallen behind by more than clockSlack.
	promptAnswer, clockSlack = 2 * time.Second, 250 * time.Millisecond
)

// These refuse one attempt at a request. An earlier one, through any gateway, may have taken effect.
var (
	ErrTooLate    = fmt.Errorf("%w in time: the request is too old to be told from a repeat", ErrUnavailable)
	ErrSuperseded = fmt.Errorf("%w in time: the request's sender has left, and a later request has made its change", ErrUnavailable)
)

// Term is the time in which a user's request may take effect. It gives each command of the
// request the times by which a group refuses it if it is late, as catalog/late.go lays out.
type Term struct {
	client *Client
	sender sender.Sender
	// These are moments of Elapsed. The term runs for length, from start.
	began, awaited, start time.Duration
	length                time.Duration

	supersessions int
	// passes has what the request has been found to be later than, in the groups that could not date it.
	passes map[uint32]pass
	// These are of the last call of Times. If it was blind, no group had told its time yet.
	group uint32
	sent  time.Duration
	blind bool
}

// pass lets a request by the writes up to a mark (see catalog.Rival), and by those of a grace after a stamp.
type pass struct {
	mark, stamp int64
	grace       time.Duration
	// dated is set if the shard's clocks had not been set back by the mark. Then the request's own dates decide.
	dated bool
}

// Times are those of a Term, on one group's clock.
type Times struct{ Deadline, BeganAt, AwaitedAt, HeardAt, Age int64 }

// NewTerm begins the term of a context's request, which may be the repeat of another if it has an idempotency key.
func (c *Client) NewTerm(ctx context.Context, idempotencyKey string) Term {
	t := Term{client: c, sender: sender.From(ctx)}
	now := c.rt.Elapsed() // Read first, so that a pause in between makes the request older, and not younger.
	first, last := t.sender.Ages()
	t.began, t.awaited = now-first, now-last
	if t.start, t.length = t.awaited, catalog.FullTerm; idempotencyKey != "" {
		t.start, t.length = t.began, catalog.KeyedTerm
	}
	return t
}

// Start is when the term began or was last renewed, as a moment of Elapsed.
func (t *Term) Start() time.Duration { return t.start }

// Renew starts the term anew from a moment at which the request is known to have had no receipt.
func (t *Term) Renew(moment time.Duration) { t.start, t.length = moment, catalog.FullTerm }

// BodyEnded notes that the sender has sent the rest of its request.
func (t *Term) BodyEnded() {
	now := t.client.rt.Elapsed()
	_, last := t.sender.Ages()
	t.awaited = now - last
}

// Over reports whether the term has ended, as far as this process can tell.
func (t *Term) Over(group uint32) bool {
	now := t.client.rt.Elapsed()
	start, _ := t.client.timeAt(group, t.start)
	present, _ := t.client.timeAt(group, now)
	return now-t.start > t.length || start != 0 && present-start > int64(t.length)
}

// GivenUp is for a request that no group can judge. It reports whether the term is over, or the request has waited and its sender has left.
func (t *Term) GivenUp() bool {
	return t.Over(roster.RootGroup) || t.client.rt.Elapsed()-t.awaited > pausedAge && t.sender.Left()
}

// Times returns those for a command that is about to be sent.
func (t *Term) Times(group uint32) Times {
	t.group, t.sent = group, t.client.rt.Elapsed()
	start, _ := t.client.timeAt(group, t.start)
	if t.blind = start == 0; t.blind {
		return Times{Deadline: 1} // The refusal brings the time.
	}
	// Each errs on its safe side: no request takes effect too late, and none supersedes one that came after it.
	began, _ := t.client.timeAt(group, t.began)
	_, awaited := t.client.timeAt(group, t.awaited)
	heard := t.client.groups[group].time.heardBy(t.awaited)
	if p, ok := t.passes[group]; ok && group != roster.RootGroup {
		if heard = max(heard, p.mark+int64(p.grace/catalog.Slowdown)); p.grace == 0 && !p.dated {
			awaited = heard // Counting on from before the clocks were set back would pass later writes too.
		}
	}
	return Times{Deadline: start + int64(t.length), BeganAt: began, AwaitedAt: awaited, HeardAt: heard, Age: t.age()}
}

// age is how long ago the request began, at the last call of Times. It is never zero.
func (t *Term) age() int64 { return max(int64(t.sent-t.began), 1) }

// IsLate reports whether an outcome is one for Reconsider.
func IsLate(outcome catalog.Outcome) bool {
	return outcome == catalog.Outcome_OUTCOME_TOO_LATE || outcome == catalog.Outcome_OUTCOME_SUPERSEDED
}

// Reconsider takes a refusal of the last Times. It returns nil if the request is to be sent again, with new ones.
func (t *Term) Reconsider(ctx context.Context, refused *catalog.Result) error {
	rt := t.client.rt
	t.client.NoteTime(t.group, refused.Time, t.sent)
	if refused.Outcome == catalog.Outcome_OUTCOME_TOO_LATE {
		if t.blind && refused.Time != 0 {
			return nil
		}
		return ErrTooLate
	}
	rival, heardAt := refused.Rival, rt.Elapsed()
	if t.supersessions == mostSupersessions {
		return fmt.Errorf("%w: later requests keep getting ahead of this one", ErrUnavailable)
	}
	t.supersessions++
	if rival != nil && heardAt-t.start > t.length {
		return ErrTooLate
	}
	if heardAt-t.awaited > pausedAge {
		task.Sleep(ctx, rt, hangUpDelay)
	}
	now := rt.Elapsed() // Read first, so that the sender was there at this moment or later.
	switch age := time.Duration(rival.GetAge()) + simultaneous; {
	case !t.sender.Left():
		t.awaited = now + min(firstGrace<<(2*(t.supersessions-1)), longestGrace)
		if rival != nil {
			t.setPass(pass{mark: rival.LatestMark, stamp: rival.Stamp, grace: t.awaited - heardAt})
		}
	case rival == nil || t.awaited < t.sent-age:
		return ErrSuperseded
	case t.clocksKeptUp(rival.Stamp, heardAt):
		t.setPass(pass{mark: rival.LatestMark + 1, dated: true})
	case t.awaited >= heardAt-age:
		t.setPass(pass{mark: rival.Mark})
	default: // The answer took too long to show which came first.
	}
	return nil
}

// clocksKeptUp reports whether a shard's clocks, by a refusal's stamp, have gone on as the request's dates assume.
func (t *Term) clocksKeptUp(stamp int64, heardAt time.Duration) bool {
	awaited, _ := t.client.timeAt(t.group, t.awaited)
	return t.group != roster.RootGroup && heardAt-t.sent <= promptAnswer && stamp >= awaited+int64(t.sent-t.awaited-clockSlack)
}

// setPass leaves the old map alone, as terms are copied.
func (t *Term) setPass(p pass) {
	passes := map[uint32]pass{}
	maps.Copy(passes, t.passes)
	passes[t.group] = p
	t.passes = passes
}
