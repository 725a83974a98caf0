package httpserver

import (
	"container/list"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/tcp"
)

// stopGrace is how long a server that stops waits for its requests. Halfway, it ends those that would run on.
const stopGrace = 2 * time.Second

var errStopping = errors.New("the gateway is stopping")

// Stopping reports whether a context from UntilHangUp has ended because its server is stopping.
func Stopping(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errStopping) }

// Serve serves HTTP on a listener from Listen, which may be wrapped in TLS, until ctx ends.
// Requests then get a moment to finish.
func Serve(ctx context.Context, l net.Listener, handler http.Handler, memory budget.Memory, logger *slog.Logger) error {
	s := &server{
		handler: handler, logger: logger, sessions: map[*session]struct{}{},
		heldAnswers: flow.NewLimit(task.System(), flow.Config{Capacity: memory.Of(budget.HeldAnswers) / mostPorts}),
		overflows:   flow.NewLimit(task.System(), flow.Config{Capacity: allOverflowBytes}),
	}
	if s.async, _ = handler.(AsyncHandler); s.async != nil {
		var err error
		if s.loop, err = startLoop(s.async); err == nil {
			defer s.loop.poller.Close()
		} else if !errors.Is(err, errors.ErrUnsupported) {
			logger.Warn("there is no event loop, so appends take more CPU", "cause", err)
		}
	}
	s.running, s.endRequests = context.WithCancelCause(context.Background())
	defer s.stop()
	if plain, ok := l.(listener); ok {
		return s.acceptPlain(ctx, plain)
	}
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	return s.accept(ctx, l)
}

// acceptPlain ends with the listener's backlog, which may hold writes whose clients have left. With TLS none can have been sent yet.
func (s *server) acceptPlain(ctx context.Context, l listener) error {
	defer l.Close()
	socket, isTCP := l.Listener.(*net.TCPListener)
	if !isTCP {
		defer context.AfterFunc(ctx, func() { _ = l.Close() })()
		return s.accept(ctx, l)
	}
	interrupted := make(chan struct{})
	defer context.AfterFunc(ctx, func() {
		_ = socket.SetDeadline(time.Now()) // If it is closed, its Accept has ended too.
		close(interrupted)
	})()
	if err := s.accept(ctx, l); err != nil {
		return err
	}
	<-interrupted
	_ = socket.SetDeadline(time.Now().Add(stopGrace / 4)) // A flood must not keep the server from stopping.
	for tcp.HasBacklog(socket) {
		stream, err := l.Accept()
		if err != nil {
			break
		}
		s.start(stream)
	}
	return nil //nolint:nilerr // The server stops either way.
}

func (s *server) accept(ctx context.Context, l net.Listener) error {
	for {
		stream, err := l.Accept()
		switch {
		case err == nil:
			s.start(stream)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.outlast(err)
		}
	}
}

// server is what the sessions of one port share.
type server struct {
	handler http.Handler
	// async is the same handler, or nil. Only such a one has a loop, and only on Linux.
	async        AsyncHandler
	loop         *loop
	logger       *slog.Logger
	heldAnswers  *flow.Limit
	overflows    *flow.Limit
	handshakeLog handshakeLog

	// stopping is set once only pipelined or abandoned requests are still begun, and running ends when those in progress are to give up.
	stopping    atomic.Bool
	running     context.Context
	endRequests context.CancelCauseFunc

	unfinished sync.WaitGroup
	mu         sync.Mutex
	sessions   map[*session]struct{}
	// strangers are the sessions whose first request may yet turn out to be a recorder's, the oldest first.
	strangers list.List
}

// outlast follows an accept that has failed. As a rule the process is out of file descriptors, which passes.
func (s *server) outlast(cause error) {
	s.logger.Warn("a connection could not be accepted", "cause", cause)
	task.Sleep(s.running, task.System(), 100*time.Millisecond)
}

// start must be called in the order in which connections were accepted.
func (s *server) start(stream net.Conn) {
	started := newSession(s, stream)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions[started] = struct{}{}
	started.stranger.Store(s.strangers.PushBack(started))
	s.unfinished.Add(1)
	go started.run((*session).start)
}

func (s *server) forget(ended *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, ended)
	s.unfinished.Done()
}

func (s *server) stop() {
	s.stopping.Store(true)
	s.forEachSession(func(each *session) {
		if !each.hasRequestLeftBehind() && !each.busy.Load() {
			go each.conn.Close() // It may wait for its client to take the answers that were held back.
		}
	})
	finished := make(chan struct{})
	go func() {
		s.unfinished.Wait()
		close(finished)
	}()
	task.System().Wait(context.Background(), finished, stopGrace/2)
	s.endRequests(errStopping)
	task.System().Wait(context.Background(), finished, stopGrace/2)
	s.forEachSession(func(each *session) {
		// The bare socket goes first, so that nothing waits for a client any longer.
		_, _ = each.conn.holding.socket.Close(), each.conn.Close()
	})
}

func (s *server) forEachSession(visit func(*session)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for each := range s.sessions {
		visit(each)
	}
}
