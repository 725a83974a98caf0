package rpc

import (
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc"
)

// session is the caller's end of one Express stream. It ends with the stream.
type session struct {
	outbox *outbox
	// settled is closed once the stream is open, or has failed to open.
	settled chan struct{}
	// answers holds spare channels, which are empty.
	answers sync.Pool

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan incoming
	cause   error // Why the session ended.
}

func newSession(buffers *BufferPool) *session {
	return &session{
		outbox:  newOutbox(buffers),
		settled: make(chan struct{}),
		answers: sync.Pool{New: func() any { return make(chan incoming, 1) }},
		waiting: map[uint64]chan incoming{},
	}
}

// run opens the stream and serves it until it breaks. It calls ended before any
// caller learns of that, so that a retry finds a new session.
func (s *session) run(connection *grpc.ClientConn, ended func()) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := connection.NewStream(announcing(ctx), description, "/"+serviceName+"/"+expressStream)
	if err != nil {
		ended()
		s.end(err)
		close(s.settled)
		return
	}
	close(s.settled)
	go s.outbox.sendAll(stream)
	err = receiveRecords(stream, s.deliver)
	ended()
	s.end(err)
}

func (s *session) call(ctx context.Context, record outgoing, response Message) error {
	if err := s.awaitStream(ctx); err != nil {
		return err
	}
	answer, _ := s.answers.Get().(chan incoming)
	var err error
	if record.id, err = s.expect(answer); err != nil {
		return err
	}
	packet, err := s.outbox.offer(record)
	if err != nil {
		s.withdraw(record.id)
		return err
	}
	select {
	case reply, answered := <-answer:
		if answered {
			s.answers.Put(answer)
			return reply.outcome(response)
		}
		if packet > s.outbox.close() {
			return notSent(s.cause)
		}
		return fmt.Errorf("connection broke during the call: %w", s.cause)
	case <-ctx.Done():
		s.withdraw(record.id)
		return ctx.Err()
	}
}

func (s *session) awaitStream(ctx context.Context) error {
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
	s.cause = cause
	for _, answer := range s.waiting {
		close(answer)
	}
	s.waiting = nil
}

func notSent(cause error) error { return fmt.Errorf("%w: %w", ErrNotSent, cause) }
