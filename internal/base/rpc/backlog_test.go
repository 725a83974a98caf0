package rpc

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// relay stands between a pair's client and its server, for one connection.
type relay struct {
	// gate is locked to hold up what the client sends.
	gate sync.RWMutex
	// pause comes before each 4 KiB that the client sends.
	pause atomic.Int64
}

func (p *pair) throughRelay() *relay {
	r, listener, server := &relay{}, listen("127.0.0.1:0"), p.address
	p.address = listener.Addr().String()
	p.Cleanup(func() { _ = listener.Close() })
	go func() {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		far := must(net.Dial("tcp", server))
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		for ; err == nil; _, err = io.CopyN(immediately{far}, near, 4<<10) {
			r.gate.RLock()
			time.Sleep(time.Duration(r.pause.Load()))
			r.gate.RUnlock()
		}
	}()
	return r
}

// immediately hides a connection's ReadFrom.
type immediately struct{ io.Writer }

func TestCallersGiveUpOnAFullSocketAndWhatTheyLeaveArrivesWhole(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		request := make(blob, 5<<20)
		must(rand.Read(request))
		p := newPair(t, Mux{"check": func(_ context.Context, got []byte) (Message, error) {
			if !bytes.Equal(got, request) {
				t.Error("a request arrived changed")
			}
			return &blob{}, nil
		}})
		relay := p.throughRelay()
		must(p.call(t.Context(), "echo", class, nil))
		relay.gate.Lock()
		var err error
		for calls := 0; !errors.Is(err, ErrNotSent); calls++ {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
			_, err = p.call(ctx, "check", class, request)
			if cancel(); !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, errOutboxFull) || calls > 2*outboxBytes/len(request) {
				t.Fatalf("call %d gave %v", calls, err)
			}
		}
		if class == Bulk {
			out := must(p.client.use(p.target(), class)).session().outbox
			out.mu.Lock()
			if out.queuedBytes > 2*len(request) {
				t.Errorf("%d bytes are queued for calls that were given up", out.queuedBytes)
			}
			out.mu.Unlock()
		}
		relay.gate.Unlock()
		eventually(t, "a call succeeds", func() bool {
			_, err := p.call(t.Context(), "check", class, request)
			return err == nil
		})
	})
}

// Each sender writes its own message, until the kernel takes only a part of one.
func TestSendingGoesOnPastAFullSocketAndLosesNothing(t *testing.T) {
	numbered := func(number int64) *blob { return new(blob(bytes.Repeat([]byte{byte(number)}, 50_001))) }
	var sent int64
	var arrived atomic.Int64
	p := newPair(t, Mux{"note": func(_ context.Context, got []byte) (Message, error) {
		if !bytes.Equal(got, *numbered(arrived.Add(1) - 1)) {
			t.Error("a message arrived changed, or out of order")
		}
		return nil, nil
	}})
	relay := p.throughRelay()
	must(p.call(t.Context(), "echo", Small, nil))
	relay.gate.Lock()
	for ; ; sent++ {
		if err := p.client.Send(p.target(), Route{Name: "note"}, numbered(sent)); errors.Is(err, errOutboxFull) {
			break
		} else if err != nil {
			t.Fatalf("message %d gave %v", sent, err)
		}
	}
	relay.gate.Unlock()
	eventually(t, "all messages have arrived", func() bool { return arrived.Load() == sent })
}

func TestBulkCallsWaitForRoomAndForTheirTurn(t *testing.T) {
	var running atomic.Int64
	proceed := make(chan struct{})
	p := newPair(t, Mux{"wait": func(context.Context, []byte) (Message, error) {
		if running.Add(1) > maxBulkCalls {
			t.Error("too many calls run at once")
		}
		defer running.Add(-1)
		<-proceed
		return &blob{}, nil
	}})
	request := make(blob, 300<<10)
	var callers sync.WaitGroup
	for range 2 * maxBulkCalls {
		callers.Go(func() {
			if _, err := p.call(t.Context(), "wait", Bulk, request); err != nil {
				t.Error(err)
			}
		})
	}
	eventually(t, "the server is full", func() bool { return running.Load() >= maxBulkCalls })
	close(proceed)
	callers.Wait()
}

func TestAPeerThatTakesNoRepliesLeavesTheServerToOthers(t *testing.T) {
	var served atomic.Int64
	reply := make(blob, 256<<10)
	p := newPair(t, Mux{"get": func(context.Context, []byte) (Message, error) {
		served.Add(1)
		return &reply, nil
	}})
	deaf := must(dial(t.Context(), p.config, must(ParseTarget(p.target())), Bulk, &BufferPool{}))
	defer deaf.close()
	out := newOutbox(&BufferPool{})
	out.open(deaf)
	const calls = 2 * maxBulkCalls
	for id := range uint64(calls) {
		must(out.offer(outgoing{kind: kindCall, id: id, route: "get"}))
	}
	eventually(t, "all its calls have had their turn", func() bool { return served.Load() == calls })
	must(p.call(t.Context(), "echo", Bulk, nil))
}

func TestCancellationsPassBulkCallsThatWait(t *testing.T) {
	handler, entered := hang()
	p := newPair(t, Mux{"hang": handler})
	ctx, cancel := context.WithCancel(t.Context())
	for range maxBulkCalls {
		p.callLater(ctx, "hang", Bulk)
		<-entered
	}
	var waiting []<-chan error
	for range 4 * bulkConnections {
		waiting = append(waiting, p.callLater(t.Context(), "echo", Bulk))
	}
	brief, stop := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer stop()
	if err := <-p.callLater(brief, "echo", Bulk); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a call to a full server gave %v", err)
	}
	cancel()
	for _, result := range waiting {
		if err := <-result; err != nil {
			t.Error(err)
		}
	}
}

func TestQuietAndSlowConnectionsStayUp(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for heartbeats")
	}
	t.Parallel()
	const longerThanSilence = (maxSilentIntervals+1)*heartbeatInterval + time.Second
	handler, entered := hang()
	quiet, slow := newPair(t, Mux{"hang": handler}), newPair(t, Mux{})
	result := quiet.callLater(t.Context(), "hang", Small)
	handlerContext := <-entered

	const pause = 4 * time.Millisecond
	slow.throughRelay().pause.Store(int64(pause))
	if _, err := slow.call(t.Context(), "echo", Bulk, make(blob, longerThanSilence/pause*(4<<10))); err != nil {
		t.Errorf("a request that takes long to send gave %v", err)
	}
	if len(result) > 0 || handlerContext.Err() != nil {
		t.Error("a connection was broken because it had nothing to carry")
	}
}
