package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

func TestPeerDiesAndReturns(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		handler, entered := hang()
		p := newPair(t, Mux{"hang": handler})
		inFlight := p.callLater(t.Context(), "hang", class)
		<-entered
		p.stop()
		if err := <-inFlight; err == nil || errors.Is(err, ErrNotSent) || errors.As(err, new(*RemoteError)) {
			t.Errorf("a call that the peer had begun gave %v", err)
		}
		eventually(t, "calls and messages are not sent", func() bool {
			return errors.Is(<-p.callLater(t.Context(), "echo", class), ErrNotSent) &&
				errors.Is(p.client.Send(p.target(), Route{Name: "echo"}, &blob{}), ErrNotSent)
		})
		p.start()
		eventually(t, "a call succeeds", func() bool { return <-p.callLater(t.Context(), "echo", class) == nil })
	})
}

// Callers retry what was not sent without fear of doing it twice.
func TestNotSentIsTrueAcrossRestartsUnderLoad(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		var handled, unsent sync.Map
		var lastID, successes atomic.Uint64
		p := newPair(t, Mux{"note": func(ctx context.Context, request []byte) (Message, error) {
			if _, twice := handled.LoadOrStore(binary.LittleEndian.Uint64(request), true); twice {
				t.Error("a call was handled twice")
			}
			return echo(ctx, request)
		}})
		address := p.target()
		ctx, cancel := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		for range 16 {
			callers.Go(func() {
				for ctx.Err() == nil {
					id, response := lastID.Add(1), blob{}
					request := blob(binary.LittleEndian.AppendUint64(nil, id))
					switch err := p.client.Call(ctx, address, Route{Name: "note", Class: class}, &request, &response); {
					case errors.Is(err, ErrNotSent):
						unsent.Store(id, true)
					case err == nil && string(response) != string(request):
						t.Error("a call got another's answer")
					case err == nil:
						successes.Add(1)
					}
				}
			})
		}
		for range 20 {
			goal := successes.Load() + 200
			eventually(t, "calls succeed", func() bool { return successes.Load() > goal })
			p.stop()
			p.start()
		}
		cancel()
		callers.Wait()
		p.stop()
		for id := range handled.Range {
			if _, lied := unsent.Load(id); lied {
				t.Errorf("call %d was handled, and reported as not sent", id)
			}
		}
	})
}

func TestFrozenPeerTakesBoundedMemory(t *testing.T) {
	thaw := make(chan struct{})
	p := newPair(t, Mux{"freeze": func(context.Context, []byte) (Message, error) {
		<-thaw
		return nil, nil
	}})
	message := make(blob, 16<<10)
	var err error
	for sent := 0; err == nil && sent < 2*outboxBytes; sent += len(message) {
		err = p.client.Send(p.target(), Route{Name: "freeze"}, &message)
	}
	if !errors.Is(err, ErrNotSent) {
		t.Errorf("sending without end gave %v", err)
	}
	close(thaw)
	eventually(t, "a call succeeds", func() bool { return <-p.callLater(t.Context(), "echo", Small) == nil })
}

func TestCallsBeyondTheLimitAreTurnedAway(t *testing.T) {
	handler, entered := hang()
	p := newPair(t, Mux{"hang": handler})
	ctx, cancel := context.WithCancel(t.Context())
	for range maxSmallCalls {
		result := p.callLater(ctx, "hang", Small)
		select {
		case <-entered:
		case err := <-result:
			t.Fatalf("a call within the limit gave %v", err)
		}
	}
	cancel()
	if _, err := p.call(t.Context(), "echo", Small, nil); !errors.Is(err, ErrNotSent) {
		t.Errorf("one call too many gave %v", err)
	}
}

func TestASentMessagesContextEndsWithItsConnection(t *testing.T) {
	contexts := make(chan context.Context, 1)
	p := newPair(t, Mux{"note": func(ctx context.Context, _ []byte) (Message, error) {
		contexts <- ctx
		return nil, nil
	}})
	if err := p.client.Send(p.target(), Route{Name: "note"}, &blob{}); err != nil {
		t.Fatal(err)
	}
	kept := <-contexts
	if must(p.call(t.Context(), "echo", Small, nil)); kept.Err() != nil {
		t.Error("the context ended with its handler")
	}
	p.client.Close()
	<-kept.Done()
}

func TestABrokenConnectionIsNotMistakenForAnotherError(t *testing.T) {
	for name, breakIt := range map[string]func(*pair){"server": func(p *pair) { p.stop() }, "client": func(p *pair) { p.client.Close() }} {
		handler, entered := hang()
		p := newPair(t, Mux{"hang": handler})
		result := p.callLater(t.Context(), "hang", Small)
		<-entered
		breakIt(p)
		if err := <-result; err == nil || errors.Is(err, io.EOF) || errors.Is(err, context.Canceled) {
			t.Errorf("stopping the %s gave %#v", name, err)
		}
	}
}

func TestStrangersThatSayNothingAreClosedAndKeepNobodyOut(t *testing.T) {
	p := newPair(t, Mux{})
	var strangers []net.Conn
	for range maxHandshakes + 10 {
		stranger := must(net.Dial("tcp", p.address))
		defer stranger.Close()
		strangers = append(strangers, stranger)
	}
	must(p.call(t.Context(), "echo", Small, nil))
	for _, stranger := range strangers {
		_, _ = io.ReadAll(stranger)
	}
}

// valve passes bytes on until it is shut, and then swallows them.
type valve struct {
	io.Writer
	shut *atomic.Bool
}

func (v valve) Write(bytes []byte) (int, error) {
	if v.shut.Load() {
		return len(bytes), nil
	}
	return v.Writer.Write(bytes)
}

func TestSilentPartitionBreaksBothEnds(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for heartbeats")
	}
	t.Parallel()
	eachClass(t, func(t *testing.T, class TrafficClass) {
		handler, entered := hang()
		p := newPair(t, Mux{"hang": handler})
		relay := listen("127.0.0.1:0")
		far := must(new(net.Dialer).DialContext(t.Context(), "tcp", p.address))
		p.address = relay.Addr().String()
		result := p.callLater(t.Context(), "hang", class)
		near := must(relay.Accept())
		t.Cleanup(func() { _ = errors.Join(relay.Close(), near.Close(), far.Close()) })
		var shut atomic.Bool
		go func() { _, _ = io.Copy(valve{far, &shut}, near) }()
		go func() { _, _ = io.Copy(valve{near, &shut}, far) }()
		handlerContext := <-entered
		shut.Store(true)
		if err := <-result; err == nil || errors.Is(err, ErrNotSent) {
			t.Errorf("the call gave %v", err)
		}
		<-handlerContext.Done()
	})
}
