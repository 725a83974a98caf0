package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// maxJoinedBytes keeps an append of many records among the gateway's quick ones.
	maxJoinedBytes = 1 << 20
	// refillWithin is how long a Producer waits for a caller whom it had held back.
	refillWithin = 500 * time.Microsecond
)

// ErrNotSent is the result of a record that came after one that failed. It is not in the file.
var ErrNotSent = errors.New("not sent")

// Producer appends records to one file in the order given, without waiting for each.
//
// One append is under way at a time, and the records that arrive meanwhile are joined into
// the next. So records share the versions of the file, each is stored whole and at most once,
// and a lone record is not delayed. After a failure nothing more is sent, so that the file
// never has a record without all those before it.
//
// It is safe for concurrent use. It needs no closing, but call Flush before the program ends.
type Producer struct {
	ctx      context.Context
	file     File
	options  []WriteOption
	inFlight int

	mu       sync.Mutex
	answered sync.Cond
	// sending is under way, and next gathers the records behind it. Either may be nil.
	sending, next *joinedRecords
	unanswered    int
	// lastBytes is the length of the last append, and so a guess at that of the next.
	lastBytes int
	// refill runs while the caller refills the window. Were the first of those records
	// to leave alone, all the others would wait for two appends.
	refill    *time.Timer
	refilling bool
	failure   error
}

type joinedRecords struct {
	data    []byte
	records int
	// done is closed once offset or err is set.
	done   chan struct{}
	offset int64
	err    error
}

// Sent is a record that a [Producer] has taken.
type Sent struct {
	with  *joinedRecords
	start int64
}

// Wait returns where the record landed, once it is durable.
func (s Sent) Wait() (offset int64, err error) {
	if <-s.with.done; s.with.err != nil {
		return 0, s.with.err
	}
	return s.with.offset + s.start, nil
}

// Producer returns a Producer that has at most inFlight records unanswered, and at least
// one. Ending ctx makes it fail. The options apply to each append, so [WithIdempotencyKey]
// and [WithContentEncoding] are not for here.
func (f File) Producer(ctx context.Context, inFlight int, options ...WriteOption) *Producer {
	p := &Producer{ctx: ctx, file: f, options: options, inFlight: max(inFlight, 1)}
	p.answered.L = &p.mu
	return p
}

// Send copies a record, and returns without waiting for its answer. It blocks while the
// Producer is full. If it fails, with [ErrNotSent], then an earlier record has failed.
func (p *Producer) Send(record []byte) (Sent, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.failure == nil && !p.hasRoom(len(record)) {
		if p.dispatch(); !p.hasRoom(len(record)) {
			p.answered.Wait()
		}
	}
	if p.failure != nil {
		return Sent{}, p.notSent()
	}
	if p.next == nil {
		p.next = &joinedRecords{data: make([]byte, 0, p.lastBytes), done: make(chan struct{})}
	}
	sent := Sent{p.next, int64(len(p.next.data))}
	p.next.data = append(p.next.data, record...)
	p.next.records++
	if p.unanswered++; !p.refilling || p.unanswered == p.inFlight {
		p.dispatch()
	}
	return sent, nil
}

// Flush waits for the answers to all records sent so far, and returns the failure that
// stopped the Producer, if one did. That tells, as any write's does, whether the records
// of that one append may be in the file.
func (p *Producer) Flush() error {
	p.mu.Lock()
	p.dispatch()
	last := cmp.Or(p.next, p.sending)
	p.mu.Unlock()
	if last != nil {
		<-last.done
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failure
}

func (p *Producer) hasRoom(bytes int) bool {
	return p.unanswered < p.inFlight && (p.next == nil || len(p.next.data)+bytes <= maxJoinedBytes)
}

// notSent does not wrap the failure, which may say that an outcome is unknown.
func (p *Producer) notSent() error {
	return fmt.Errorf("%w, because an earlier record failed: %s", ErrNotSent, p.failure.Error())
}

// dispatch starts the next append, if there is one and none is under way.
func (p *Producer) dispatch() {
	if p.refilling = false; p.sending == nil && p.next != nil {
		p.sending, p.next, p.lastBytes = p.next, nil, min(len(p.next.data), maxJoinedBytes)
		go p.deliver(p.sending)
	}
}

func (p *Producer) deliver(joined *joinedRecords) {
	appended, err := p.file.Append(p.ctx, joined.data, p.options...)
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.answered.Broadcast()
	joined.data, joined.offset, joined.err = nil, appended.Offset, err
	close(joined.done)
	wasFull := p.unanswered == p.inFlight
	p.sending, p.unanswered, p.failure = nil, p.unanswered-joined.records, err
	switch {
	case err != nil && p.next != nil:
		p.next.err = p.notSent()
		close(p.next.done)
		p.next = nil
	case err == nil && wasFull:
		p.awaitRefill()
	default:
		p.dispatch()
	}
}

func (p *Producer) awaitRefill() {
	if p.refilling = true; p.refill != nil {
		p.refill.Reset(refillWithin)
		return
	}
	p.refill = time.AfterFunc(refillWithin, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.dispatch()
	})
}
