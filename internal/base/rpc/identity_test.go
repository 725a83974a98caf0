package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/internal/base/protocol"
)

func TestAHandlerKnowsItsCallerAndCanRefuseIt(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		refusal := &Refusal{Reason: Removed, Message: "go away"}
		p := newPair(t, Mux{
			"refuse": func(ctx context.Context, _ []byte) (Message, error) {
				if caller := CallerOf(ctx); caller != (Caller{theNode, protocol.Spoken()}) {
					t.Errorf("the caller is %+v", caller)
				}
				return nil, refusal
			},
			"was refused": func(context.Context, []byte) (Message, error) {
				return nil, fmt.Errorf("a call of its own: %w", refusal)
			},
		})
		if _, err := p.call(t.Context(), "refuse", class, nil); ReasonOf(err) != Removed || !errors.Is(err, ErrNotSent) || err.Error() != refusal.Message {
			t.Errorf("a refusal arrived as %#v", err)
		}
		if _, err := p.call(t.Context(), "was refused", class, nil); ReasonOf(err) != 0 || errors.Is(err, ErrNotSent) {
			t.Errorf("a handler's failure arrived as %#v", err)
		}
	})
}

func TestNothingIsSentToAnotherNodeThanWasMeant(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		var served atomic.Int64
		p := newPair(t, Mux{"secret": func(ctx context.Context, request []byte) (Message, error) {
			served.Add(1)
			return echo(ctx, request)
		}})
		must(p.call(t.Context(), "echo", class, nil)) // Its connection must serve no other target.
		for _, node := range []string{"store/store-2/0@", "meta/store-1/0@", "store/store-1/3@", ""} {
			route := Route{Name: "secret", Class: class}
			_ = p.client.Send(node+p.address, route, &blob{})
			if err := p.client.Call(t.Context(), node+p.address, route, &blob{}, &blob{}); !errors.Is(err, ErrNotSent) {
				t.Errorf("a call to %q got %v", node, err)
			}
		}
		if p.stop(); served.Load() > 0 {
			t.Errorf("the handler ran %d times", served.Load())
		}
	})
}
