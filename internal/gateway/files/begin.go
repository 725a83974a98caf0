package files

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// Nearly every append is short, has arrived whole, and succeeds at its first attempt. That needs no goroutine of its own:
//
//	Begin  checks it and hands it to the stager. It never waits, and leaves to Retry whatever would.
//	End    takes the shard's reply. It never waits either.
//	Retry  goes on, as Change would, from wherever those two have stopped.

// ErrRetry is how End asks for Retry.
var ErrRetry = errors.New("the append is not decided yet")

// Begun is all the memory of an append that goes through Begin. It may be used again after End, unless Retry has followed.
type Begun struct {
	// Request must be set before Begin.
	Request Request

	service *Service
	ctx     context.Context
	reached progress
	// refusal is set if Begin has decided it.
	refusal error
	write   write
	target  catalog.Target
	ticket  appends.Ticket
	info    catalog.Info
	// room is for a short body, and behind that for its stored form. It counts as part of the connection's memory.
	room []byte
}

// roomBytes is enough for nearly every log record.
const roomBytes = 4 << 10

// Room returns the memory that a usual body will be written to.
func (a *Begun) Room() prefetch.Region {
	return prefetch.OfBytes(a.room).Prefix(roomBytes / 4)
}

// progress is how far Begin has got.
type progress uint8

const (
	untouched progress = iota
	received
	staged
)

// Begin calls ready once, perhaps before it returns, when End is due. That must not block.
func (s *Service) Begin(ctx context.Context, a *Begun, ready func()) {
	a.service, a.ctx, a.reached, a.refusal, a.Request.sender = s, ctx, untouched, nil, keyring.From(ctx)
	if a.refusal = a.receive(); a.refusal == nil && a.reached == received {
		a.reached = staged
		begun, err := s.committer.stager.Begin(&a.ticket, a.Request.sender.FlowKey(), &a.write, ready)
		if begun {
			return
		}
		a.reached, a.refusal = received, err
	}
	ready()
}

// receive takes the body in, unless something would have to be waited for.
func (a *Begun) receive() error {
	s, r, w := a.service, &a.Request, &a.write
	if !s.needsNoWait(r) {
		return nil
	}
	if err := s.shed(a.ctx, r); err != nil {
		return err
	}
	memory := s.receiver.smallMemory.Claim(r.sender.FlowKey())
	if r.Length > roomBytes && !memory.TryGrow(r.Length) {
		return nil
	}
	a.reached, a.target = received, catalog.Target{Name: r.Name}
	s.open(a.ctx, w, r, &a.target)
	w.region, w.body.memory = prefetch.Of(a), buffer{pool: &s.buffers, claim: memory}
	if err := a.readBody(); err != nil {
		return err
	}
	if err := w.verify(); err != nil {
		return err
	}
	w.identify()
	return nil
}

func (a *Begun) readBody() error {
	r, b := &a.Request, &a.write.body
	if r.Length > roomBytes {
		return a.service.receiver.receiveSmall(a.ctx, r, b)
	} else if a.room == nil {
		a.room = make([]byte, roomBytes)
	}
	if _, err := io.ReadFull(r.Body, a.room[:r.Length]); err != nil {
		return brokenBody(err)
	}
	b.setSmall(a.room[:r.Length])
	b.spare = a.room[r.Length:r.Length]
	return nil
}

// needsNoWait also leaves every malformed request to Change.
func (s *Service) needsNoWait(r *Request) bool {
	if r.Verb != catalog.Verb_VERB_APPEND || !r.Arrived || r.Length <= 0 || r.Length > firstBufferBytes || r.Encoding != "" {
		return false
	}
	bucket, _, _ := strings.Cut(r.Name, "/")
	shard := s.shardOf(&catalog.Target{Name: r.Name})
	return !r.sender.OnlyCreates() && checkForm(r.sender, r) == nil && checkReach(r.sender, r.Name) == nil &&
		s.meta.Roster().HasBucket(bucket) && s.session.IsLive(shard) && s.meta.CheckUp(shard) == nil
}

// End returns what Change would, or ErrRetry. The version that it describes lies in the append's memory.
func (a *Begun) End() (*catalog.Info, error) {
	w := &a.write
	switch {
	case a.refusal != nil && a.reached == received:
		w.close(a.ctx, a.refusal)
		return nil, a.refusal
	case a.refusal != nil:
		return nil, a.refusal
	case a.reached != staged:
		return nil, ErrRetry
	}
	a.service.committer.stager.End(&a.ticket)
	if a.info = (catalog.Info{}); !w.reply.Uncertain && w.reply.Result.ReadRow(&a.info) {
		w.close(a.ctx, nil)
		w.reply, w.body.small = appends.Reply{}, nil // An idle connection would keep them alive.
		return &a.info, nil
	}
	result, err := w.take(w.reply)
	if err != nil || w.uncertain || result.Outcome != catalog.Outcome_OUTCOME_DONE || result.Transaction != nil || result.Editing != 0 {
		return nil, ErrRetry
	}
	w.close(a.ctx, nil)
	return result.Info, nil
}

// Retry may wait.
func (a *Begun) Retry() (_ *catalog.Info, err error) {
	if a.reached == untouched {
		return a.service.Serve(a.ctx, &a.Request)
	}
	defer func() { a.write.close(a.ctx, err) }()
	return a.service.committer.commit(a.ctx, &a.write)
}

// Sheds refuses a small write of this length during an overload, so that an API need spend nothing on it.
func (s *Service) Sheds(caller *keyring.Key, length int64) bool {
	return length > 0 && length <= appends.SmallBytes && s.smallWrites.Sheds(caller.FlowKey())
}

// NoteBacklog tells the admission of small writes what waits for Begin. See flow.Shedder.
func (s *Service) NoteBacklog(requests int, waited time.Duration) {
	s.smallWrites.NoteBacklog(requests, waited)
}
