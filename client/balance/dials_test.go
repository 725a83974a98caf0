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
	const hiccup = 500 * time.Millisecond
	for handshake, most := range map[time.Duration]int64{0: int64((dialBurst + hiccup) / dialGap), time.Minute: 150} {
		synctest.Test(t, func(t *testing.T) {
			dials := NewDials()
			ctx, cancel := context.WithTimeout(t.Context(), hiccup-dialGap/2)
			defer cancel()
			var opened atomic.Int64
			var waiting sync.WaitGroup
			for range 5000 {
				waiting.Go(func() {
					if done := dials.Await(ctx); done != nil {
						opened.Add(1)
						time.Sleep(handshake)
						done()
					}
				})
				synctest.Wait()
			}
			if waiting.Wait(); opened.Load() > most || opened.Load() < most*9/10 {
				t.Errorf("with handshakes of %v, %d were opened", handshake, opened.Load())
			}
			began := time.Now()
			if dials.Await(t.Context())(); time.Since(began) > dialGap || dials.underWay.Load() != 0 {
				t.Errorf("the next waited for %v, and %d are under way", time.Since(began), dials.underWay.Load())
			}
		})
	}
}
