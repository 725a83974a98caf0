package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// trustKeyFor is how long a Shipper relies on an idempotency key. It leaves the
	// last attempt time to arrive within the ten minutes for which a cluster remembers one.
	trustKeyFor = maxRetryFor - time.Minute
	// maxKnownEnds bounds a Shipper's memory. It looks up again the files that it has forgotten.
	maxKnownEnds  = 1 << 16
	lookupsAtOnce = 32
)

// Shipper appends through outages of any length, and also waits while the stores
// are full. It is for one goroutine at a time.
//
// An attempt may get no answer, and the outage may outlast the cluster's memory of its
// idempotency key. The Shipper then sends the data again. It remembers where each file ended,
// and unless what the file has gained since shows that the attempt did not land, it says
// that the data may be there twice: see [Shipped]. It never takes bytes that it finds for its own.
type Shipper struct {
	// Waiting, if set, hears of each failure that the Shipper will wait out, and of
	// the time since its first failure. By returning false it makes the call give up.
	Waiting func(cause error, failingFor time.Duration) bool
	// Hurried, if set, is asked from other goroutines. While it returns true, an attempt that
	// shows no progress ends after the stall timeout, even if that may be for a slow link.
	Hurried func() bool

	// client repeats nothing by itself.
	client *Client
	now    func() time.Time
	ends   map[string]fileEnd
}

// Shipped is the result of one append of a [Shipper].
type Shipped struct {
	AppendResult
	// Repeated says that the data is stored, but may be in the file twice.
	Repeated bool
}

// shipment is an append on its way.
type shipment struct {
	Append
	Shipped
	index int
	// end is where the file ended before any attempt that may have landed.
	end      *fileEnd
	doubt    doubt
	finished bool
	// failedLookups counts the looks at its file that have met an outage.
	failedLookups int
}

// Shipper returns a new Shipper, for files of this client.
func (c *Client) Shipper() *Shipper {
	return &Shipper{client: c.withoutRepeats(), now: c.now, ends: map[string]fileEnd{}}
}

// withoutRepeats returns a client that leaves it to its owner to make a failed request again.
func (c *Client) withoutRepeats() *Client {
	once := *c
	once.options.RetryFor, once.repeats = -1, true
	return &once
}

// AppendAll makes appends, each to another file, and returns the result of each. One with If options may end in
// [ErrUnknownOutcome] after a long outage. An append fails only if it is refused for good, or if ctx or Waiting ends the call.
func (s *Shipper) AppendAll(ctx context.Context, appends []Append) []Shipped {
	results := make([]Shipped, len(appends))
	s.AppendEach(ctx, appends, func(finished map[int]Shipped) {
		for i, result := range finished {
			results[i] = result
		}
	})
	return results
}

// AppendEach is [Shipper.AppendAll] for a caller that must not wait for one file to hear of the others.
// It reports each result once, by the index of its append, as soon as a round of attempts has decided it.
func (s *Shipper) AppendEach(ctx context.Context, appends []Append, report func(finished map[int]Shipped)) {
	if len(s.ends) > maxKnownEnds {
		clear(s.ends)
	}
	ctx = context.WithValue(ctx, hurriedKey{}, s.Hurried)
	pending := make([]*shipment, len(appends))
	for i, a := range appends {
		a.File.client = s.client
		a.Options = append([]WriteOption{WithIdempotencyKey(rand.Text())}, a.Options...) // All attempts share it, unless the caller has one.
		pending[i] = &shipment{Append: a, index: i}
		if end, known := s.ends[a.File.String()]; known {
			pending[i].end = &end
		}
	}
	var firstFailure time.Time // The first attempt's time does not count, as it may have gone into a slow transfer.
	for pauses := (backoff{limit: math.MaxInt64}); ; {
		s.lookUp(ctx, pending)
		s.send(ctx, pending)
		if pending = s.reportFinished(pending, report); len(pending) == 0 {
			return
		}
		cause := pending[0].Err
		firstFailure = cmp.Or(firstFailure, time.Now())
		if ctx.Err() != nil || s.Waiting != nil && !s.Waiting(cause, time.Since(firstFailure)) || pauses.wait(ctx, cause) != nil {
			break
		}
	}
	for _, p := range pending {
		p.finished = true
	}
	s.reportFinished(pending, report)
}

// reportFinished returns the others.
func (s *Shipper) reportFinished(pending []*shipment, report func(map[int]Shipped)) []*shipment {
	finished := map[int]Shipped{}
	pending = slices.DeleteFunc(pending, func(p *shipment) bool {
		if p.finished {
			s.conclude(p)
			finished[p.index] = p.Shipped
		}
		return p.finished
	})
	if len(finished) > 0 {
		report(finished)
	}
	return pending
}

// ready reports whether sending the append now cannot store it twice.
func (s *Shipper) ready(p *shipment) bool {
	return p.end != nil && !p.doubt.olderThan(trustKeyFor, s.now())
}

// lookUp looks at the files of the appends that are not ready, until it meets an outage.
// That may be of one shard alone, so the files that have met it least often come first.
func (s *Shipper) lookUp(ctx context.Context, pending []*shipment) {
	group, outage := errgroup.WithContext(context.Background())
	group.SetLimit(lookupsAtOnce)
	byFailures := func(a, b *shipment) int { return cmp.Compare(a.failedLookups, b.failedLookups) }
	for _, p := range slices.SortedStableFunc(slices.Values(pending), byFailures) {
		if s.ready(p) {
			continue
		}
		group.Go(func() error {
			if p.Err = context.Cause(outage); p.Err != nil {
				return nil
			}
			if p.Err = p.inspect(ctx, s.now()); Temporary(p.Err) {
				p.failedLookups++
				return p.Err
			}
			p.finished = p.Err != nil
			return nil
		})
	}
	_ = group.Wait() // Each append has its own error.
}

func (s *Shipper) send(ctx context.Context, pending []*shipment) {
	var sent []*shipment
	var appends []Append
	for _, p := range pending {
		if !p.finished && s.ready(p) {
			sent, appends = append(sent, p), append(appends, p.Append)
		} else if p.Err == nil {
			p.Err = errKeyTooOld // The look at its file is too old already.
		}
	}
	began := s.now()
	for i, result := range s.client.AppendAll(ctx, appends) {
		p := sent[i]
		p.AppendResult, p.finished = result, !Temporary(result.Err)
		// The program may have stood still since the append was found ready.
		p.Repeated = p.Repeated || result.Err == nil && p.doubt.olderThan(maxRetryFor, s.now())
		p.doubt.add(outcome{inDoubt: errors.Is(result.Err, ErrUnknownOutcome), sentAt: began})
	}
}

// conclude notes where the file ends now, or makes the error speak of all attempts.
func (s *Shipper) conclude(p *shipment) {
	name := p.File.String()
	if p.Err == nil {
		s.ends[name] = endOf(p.Info)
		return
	}
	delete(s.ends, name)
	p.Err, p.Repeated = p.doubt.qualify(p.Err), false
}

// Temporary reports whether an error comes from an outage, overload or full stores,
// so that the same request may succeed later.
func Temporary(err error) bool {
	if refusal, refused := errors.AsType[*Error](err); refused {
		return refusal.transient() || refusal.Status == http.StatusInsufficientStorage
	}
	return errors.Is(err, ErrUnavailable)
}
