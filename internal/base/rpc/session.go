package rpc

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
)

// session is the caller's end of one connection, and ends with it.
type session struct {
	class  TrafficClass
	outbox *outbox
	// settled is closed once the connection is made, or could not be.
	settled chan struct{}
	// answers holds spare channels, which are empty.
	answers sync.Pool

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan incoming
	cause   error // Why the session ended.
}

func newSession(class TrafficClass, buffers *BufferPool) *session {
	return &session{
		class:   class,
		outbox:  newOutbox(buffers),
		settled: make(chan struct{}),
		answers: sync.Pool{New: func() any { return make(chan incoming, 1) }},
		waiting: map[uint64]chan incoming{},
	}
}

func (s *session) call(ctx context.Context, record outgoing, response Message) error {
	if err := s.awaitConnection(ctx); err != nil {
		return err
	}
	answer, _ := s.answers.Get().(chan incoming)
	var err error
	if record.id, err = s.expect(answer); err != nil {
		return err
	}
	packet, err := s.send(ctx, record)
	if err != nil {
		s.withdraw(record.id)
		return err
	}
	select {
	case reply, answered := <-answer:
		if answered {
			s.answers.Put(answer)
			if pooled, ok := response.(PooledResponse); ok && reply.pooled != nil {
				buffer := reply.pooled
				pooled.SetRelease(func() { s.outbox.buffers.Put(buffer) })
			}
			return reply.outcome(response)
		}
		if packet > s.outbox.close() {
			return notSent(s.cause)
		}
		return fmt.Errorf("%w during the call: %w", ErrBroken, s.cause)
	case <-ctx.Done():
		if s.withdraw(record.id) != nil && s.class == Bulk {
			_, _ = s.outbox.add(outgoing{kind: kindCancel, id: record.id}, math.MaxInt) // There is one for each call at most.
			s.outbox.flush()
		}
		return ctx.Err()
	}
}

// send queues a call. Only a bulk call waits for room.
func (s *session) send(ctx context.Context, record outgoing) (uint64, error) {
	if s.class == Bulk {
		return s.outbox.put(ctx, Bulk, record)
	}
	return s.outbox.offer(record)
}

func (s *session) awaitConnection(ctx context.Context) error {
	select {
	case <-s.settled: // The usual case takes no lock.
		return nil
	default:
	}
	select {
	case <-s.settled:
		return nil
	case <-ctx.Done():
		return notSent(ctx.Err())
	}
}

// expect numbers a call, whose answer will arrive on the channel. If the
// session ends first, the channel is closed.
func (s *session) expect(answer chan incoming) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cause != nil {
		return 0, notSent(s.cause)
	}
	s.lastID++
	s.waiting[s.lastID] = answer
	return s.lastID, nil
}

// withdraw returns the channel of a call that was still waiting, or nil.
func (s *session) withdraw(id uint64) chan incoming {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := s.waiting[id]
	delete(s.waiting, id)
	return answer
}

// deliver runs on the reading goroutine.
func (s *session) deliver(reply incoming) error {
	if answer := s.withdraw(reply.id); answer != nil {
		answer <- reply
	}
	return nil
}

func (s *session) end(cause error) {
	s.outbox.close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cause = errors.New(cause.Error()) // Nobody is to take it for the end of a file, or of the caller's context.
	for _, answer := range s.waiting {
		close(answer)
	}
	s.waiting = nil
}

func notSent(cause error) error { return fmt.Errorf("%w: %w", ErrNotSent, cause) }
