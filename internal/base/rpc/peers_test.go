package rpc

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
)

// restrictedPair is a pair whose server restricts its peers while the flag is set.
func restrictedPair(t *testing.T, mux Mux) (*pair, *atomic.Bool) {
	p, restricted := newPair(t, mux), &atomic.Bool{}
	restricted.Store(true)
	p.serveRestricting(NoMemoryBound, func(Identity) bool { return restricted.Load() })
	return p, restricted
}

// serveRestricting has the client call another server, with the same handlers.
func (p *pair) serveRestricting(memoryBytes int64, restricts func(Identity) bool) {
	listener, served := listen("127.0.0.1:0"), make(chan error)
	p.address = listener.Addr().String()
	go func() { served <- ServeRestricting(p.Context(), listener, p.config, p.mux, memoryBytes, restricts) }()
	p.Cleanup(func() {
		if err := <-served; err != nil {
			p.Error(err)
		}
	})
}

func (p *pair) connect(class TrafficClass) (connection, *outbox) {
	c, out := must(dial(p.Context(), p.config, must(ParseTarget(p.target())), class, &BufferPool{})), newOutbox(&BufferPool{})
	p.Cleanup(c.close)
	out.open(c)
	return c, out
}

func TestARestrictedPeersLongCallIsTurnedAwayAndItsNextIsServed(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		p, _ := restrictedPair(t, Mux{})
		if _, err := p.call(t.Context(), "echo", class, make(blob, maxRestrictedRecordBytes+1)); !errors.Is(err, errBusy) {
			t.Errorf("a long call gave %v", err)
		}
		must(p.call(t.Context(), "echo", class, make(blob, maxRestrictedRecordBytes)))
	})
}

func TestARestrictedPeerHasFewConnections(t *testing.T) {
	t.Parallel()
	p, _ := restrictedPair(t, Mux{})
	var ended atomic.Int64
	for range 2 * maxRestrictedConnections {
		c, out := p.connect(Small)
		go func() {
			_ = c.run(t.Context(), out, func(incoming) error { return nil })
			ended.Add(1)
		}()
	}
	eventually(t, "half of them have ended", func() bool { return ended.Load() >= maxRestrictedConnections })
}

func TestAConnectionEndsWithTheRightsThatItWasOpenedWith(t *testing.T) {
	t.Parallel()
	handler, entered := hang()
	p, restricted := restrictedPair(t, Mux{"hang": handler})
	restricted.Store(false)
	result := p.callLater(t.Context(), "hang", Bulk)
	<-entered
	restricted.Store(true)
	eventually(t, "the call has ended", func() bool { return len(result) > 0 })
}

func TestARestrictedPeerThatReadsNoRepliesLosesItsConnection(t *testing.T) {
	t.Parallel()
	reply, contexts := make(blob, 1<<20), make(chan context.Context, maxRestrictedCalls)
	p, _ := restrictedPair(t, Mux{"get": func(ctx context.Context, _ []byte) (Message, error) {
		contexts <- ctx
		return &reply, nil
	}})
	c, out := p.connect(Small)
	for id := range uint64(maxRestrictedCalls) {
		_, _ = out.offer(outgoing{kind: kindCall, id: id, route: "get"})
	}
	ctx := <-contexts
	eventually(t, "the connection has ended", func() bool {
		_, _ = out.offer(outgoing{kind: kindHeartbeat})
		return ctx.Err() != nil
	})
	_, _ = io.Copy(io.Discard, c.tls)
}
