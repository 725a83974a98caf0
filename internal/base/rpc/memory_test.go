package rpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
)

// Each connection alone may have far more than that.
func TestLongCallsTakeNoMoreThanTheServersMemory(t *testing.T) {
	eachClass(t, func(t *testing.T, class TrafficClass) {
		const memoryBytes, callBytes, calls = 8 << 20, 512 << 10, 40
		var held, refused atomic.Int64
		release := make(chan struct{})
		p := newPair(t, Mux{
			"hang": func(context.Context, []byte) (Message, error) {
				held.Add(1)
				<-release
				return &blob{}, nil
			},
			"read": func(context.Context, []byte) (Message, error) { return new(make(blob, 4*callBytes)), nil },
		})
		p.serveRestricting(memoryBytes, func(Identity) bool { return false })
		var calling sync.WaitGroup
		for range calls {
			calling.Go(func() {
				if _, err := p.call(t.Context(), "hang", class, make(blob, callBytes)); errors.Is(err, errBusy) {
					refused.Add(1)
				} else if err != nil {
					t.Error(err)
				}
			})
		}
		eventually(t, "each call is held or refused", func() bool { return held.Load()+refused.Load() == calls })
		if _, err := p.call(t.Context(), "read", class, nil); err == nil || held.Load()*callBytes > memoryBytes {
			t.Errorf("%d calls are held, and a long answer gave %v", held.Load(), err)
		}
		must(p.call(t.Context(), "echo", class, blob("a short call")))
		close(release)
		calling.Wait()
		eventually(t, "the memory is free again", func() bool {
			_, err := p.call(t.Context(), "read", class, nil)
			return err == nil
		})
	})
}
