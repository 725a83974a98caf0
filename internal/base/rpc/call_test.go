package rpc

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
)

func TestEachCallGetsItsOwnAnswer(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		p := newPair(t, Mux{})
		var callers sync.WaitGroup
		for range 32 {
			callers.Go(func() {
				var requests, responses []blob
				for _, size := range []int{0, 1, 100, 5000, packetBytes, packetBytes * 17 / 16, 1 << 20, 7, 30_000} {
					request := make(blob, size)
					must(rand.Read(request))
					requests, responses = append(requests, request), append(responses, must(p.call(t.Context(), "echo", class, request)))
				}
				for i := range requests { // Only now, as a response's memory must never be reused.
					if !bytes.Equal(requests[i], responses[i]) {
						t.Errorf("%d bytes came back changed", len(requests[i]))
					}
				}
			})
		}
		callers.Wait()
	})
}

func TestMessagesMayReachTheLimitAndNoMore(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		huge := make(blob, MaxMessageBytes+1)
		p := newPair(t, Mux{"huge": func(context.Context, []byte) (Message, error) { return &huge, nil }})
		if _, err := p.call(t.Context(), "echo", class, huge); err == nil {
			t.Error("an oversized request went through")
		}
		if _, err := p.call(t.Context(), "huge", class, nil); !errors.As(err, new(*RemoteError)) {
			t.Errorf("an oversized response gave %v", err)
		}
		if response, err := p.call(t.Context(), "echo", class, huge[1:]); len(response) != MaxMessageBytes {
			t.Errorf("the largest message gave %d bytes and %v", len(response), err)
		}
	})
}

func TestHandlerErrorsAreRemoteErrors(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		p := newPair(t, Mux{"fail": func(context.Context, []byte) (Message, error) { return nil, errors.New("no") }})
		for name, want := range map[string]string{"fail": "no", "absent": `this node does not serve "absent"`} {
			_, err := p.call(t.Context(), name, class, nil)
			if remote, ok := errors.AsType[*RemoteError](err); !ok || remote.Message != want {
				t.Errorf("%s gave %v", name, err)
			}
		}
	})
}

func TestSentMessagesArriveInOrderWhileACallHangs(t *testing.T) {
	const count = 50_000
	arrived := make(chan uint64, count)
	handler, entered := hang()
	p := newPair(t, Mux{"hang": handler, "note": func(_ context.Context, request []byte) (Message, error) {
		arrived <- binary.LittleEndian.Uint64(request)
		return nil, nil
	}})
	p.callLater(t.Context(), "hang", Small)
	<-entered
	message := make(blob, 8)
	for i := range uint64(count) {
		binary.LittleEndian.PutUint64(message, i)
		if err := p.client.Send(p.target(), Route{Name: "note"}, &message); err != nil {
			t.Fatal(err)
		}
	}
	for want := range uint64(count) {
		if got := <-arrived; got != want {
			t.Fatalf("message %d came in place of %d", got, want)
		}
	}
}

func TestCallerMayGiveUp(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		handler, entered := hang()
		p := newPair(t, Mux{"hang": handler})
		ctx, cancel := context.WithCancel(t.Context())
		result := p.callLater(ctx, "hang", class)
		handlerContext := <-entered
		cancel()
		if err := <-result; !errors.Is(err, context.Canceled) || errors.Is(err, ErrNotSent) {
			t.Errorf("the call gave %v", err)
		}
		must(p.call(t.Context(), "echo", class, nil))
		if class == Small {
			p.client.Close()
		}
		<-handlerContext.Done()
	})
}

func TestStrangersGetNothing(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		var served atomic.Int64
		p := newPair(t, Mux{"secret": func(ctx context.Context, request []byte) (Message, error) {
			served.Add(1)
			return echo(ctx, request)
		}})
		foreign := newCluster()
		anonymous, impostor, trusting := p.config.Clone(), p.config.Clone(), p.config.Clone()
		anonymous.Certificates = nil
		impostor.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &foreign.Certificates[0], nil
		}
		trusting.RootCAs = foreign.RootCAs
		for name, config := range map[string]*tls.Config{
			"no certificate": anonymous, "a foreign certificate": impostor, "trust in another cluster": trusting,
		} {
			stranger, route := NewClient(config), Route{Name: "secret", Class: class}
			_ = stranger.Send(p.target(), route, &blob{})
			if err := stranger.Call(t.Context(), p.target(), route, &blob{}, &blob{}); !errors.Is(err, ErrNotSent) {
				t.Errorf("a client with %s got %v", name, err)
			}
			stranger.Close()
		}
		must(p.call(t.Context(), "secret", class, nil))
		if p.stop(); served.Load() != 1 {
			t.Errorf("the handler ran %d times for one member's call", served.Load())
		}
	})
}

func TestIdlePeersAreDroppedAndBusyOnesKept(t *testing.T) {
	handler, entered := hang()
	idle, busy := newPair(t, Mux{"hang": handler}), newPair(t, Mux{"hang": handler})
	ctx, cancel := context.WithCancel(t.Context())
	abandoned := idle.callLater(ctx, "hang", Small)
	idleStream := <-entered
	cancel()
	if err := <-abandoned; !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	busy.callLater(t.Context(), "hang", Small)
	busyStream := <-entered
	for range 2 {
		idle.client.closeIdlePeers()
		busy.client.closeIdlePeers()
	}
	<-idleStream.Done()
	must(idle.call(t.Context(), "echo", Small, nil))
	if busyStream.Err() != nil || len(busy.client.peers) != 1 {
		t.Error("a peer with a call in progress was dropped")
	}
}
