package balance

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestDialsAreSpacedOutAndThoseGivenUpTakeNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hiccup = 200 * time.Millisecond
		dials := NewDials()
		ctx, cancel := context.WithTimeout(t.Context(), hiccup-dialGap/2)
		defer cancel()
		var opened atomic.Int64
		var waiting sync.WaitGroup
		for range 5000 {
			waiting.Go(func() {
				if dials.Await(ctx) {
					opened.Add(1)
				}
			})
		}
		if waiting.Wait(); opened.Load() != int64(dialBurst+hiccup/dialGap) {
			t.Errorf("%d were opened", opened.Load())
		}
		if began := time.Now(); !dials.Await(t.Context()) || time.Since(began) > dialGap {
			t.Errorf("the next waited for %v", time.Since(began))
		}
	})
}
